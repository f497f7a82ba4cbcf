# One mode for the stream role

**Problem.** Unpaced replays had a second mode inside the stream role, which the simulator never ran. It deadlocked when a
query moved between nodes, as a fast window skipped the reading of cursors. Its round trips also took no time, which
flattered any design with many rounds.

| option | verdict |
|---|---|
| Add the missing read | Fixes one path, and keeps a mode that nothing tests. |
| All stream nodes in one process, on one virtual clock | Simple, but a replay could no longer be spread over machines. |
| A logical clock in each node | A node cannot know that no earlier message is coming, so a slow peer looks dead. |
| Steps that all nodes take together, with their mail passing through the conductor | Chosen. |

`ReplayHost` is an `Environment` and a `Store` whose time stands still until the real answer has come. A slow machine
therefore changes no result, and a host that is held up can say by what. Steps are 40 ms while nodes have to do with each
other, and otherwise reach to the next close.

The price is a few steps, a commit and a reading in every window, where fast windows used to share commits. A capture of
430 windows with one packet each took 9.2, 8.7 and 7.9 s on 819c209, against 2.2 and 2.1 s on f68aea8, timed alternately on an idle
32-core machine. Two thirds of the CPU time is etcd's: an empty window makes eight transactions and four watch messages, through its JSON gateway.
Fewer threads or rarer garbage collection in etcd gained nothing beyond the noise of a busy machine. A third run of f68aea8 did not finish its first replay in 90 s.

Of the eight, one is the commit. The others are each node's reading of cursors, an audit, the settled mark and the alerts' cursor. So sharing commits
among windows would gain little, as successors must still see each commit within 0.7 s of virtual time. The cure is a store in memory at the
conductor, which replays of captures [now have](replay-speed.md). A test keeps the count from growing.

The scenario in `tests/fast_replay_test.py` stopped giving results on f68aea8 in four runs of four, and ends in under 20 s on 1e8aad9.

## Cursors

Every node read every cursor once a window: 32,000 tuples for Kestrel, and 640,000 for 2,000 queries on 320 nodes. A node now
reads those of the queries for which it is among the first four in line. One node, in turn, reads all and stores how far
everything is committed. That is about four tuples a query, whatever the number of nodes. If four nodes in a query's line are all
dead, the others notice after six windows, where they used to after two.

## Details as built in c54366f8

### Replays

By default a replay is **unpaced**: it runs as fast as it can, on a virtual clock. The budget and the deadlines are the real
ones. A round trip to a switch takes 80 ms, and computing and the store take no time. An empty window of 22 captures takes about 8 ms on 32 cores.
One whose results wait for tuples takes up to a hundredth of its length.
