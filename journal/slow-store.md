# Not making a slow store slower

**Problem.** A call that timed out closed its member's connections and dialed again after 20 ms, and a handshake that
finished late was thrown away. A TLS handshake costs etcd far more than a call, so a store that fell behind never caught up.
A replay that shared one core with 30 busy loops made 200 dials in 10 s and no result for 70 s.

| option | verdict |
|---|---|
| Longer timeouts | They also delay leaving a lost path. |
| Doubling back-off | A 400 ms election could then cost another 320 ms. Not built. |
| A cheaper key exchange | It overrides the system's TLS policy, and only moves the limit. Not built. |
| Tell slow from lost by the kernel, and keep what is slow | Chosen. |

- Connections belong to the pool. A request takes the first that is free or new, at most four are dialed at once, and a
  request that is given up leaves its handshake to finish or its answer to be read.
- A handshake or a request that the server's host has acknowledged is waited for, while TCP keep-alives at one a second
  watch the path. A call is copied only when a probe shows a lost member or a new leader.
- The wait before a retry is an eighth of the time that the trouble has lasted, from 20 ms to 1 s, less up to half at random.
  An election is prolonged by an eighth at most.

The parts were not measured apart.

| on a busy machine | before | after |
|---|---|---|
| `small-storm` on one core with 30 busy loops: dials in 10 s | 196 to 214 | 0 to 8 |
| the same: results in the last 70 s | 0 | 598 |
| `failover_bench`: median, p90, worst | 279, 461, 776 ms | 302, 415, 529 ms |

With 1,000 switches still clients of etcd, on a core for each member, dials fell to 2 a second after 57 s and a leader held,
but there was no result in 60 s. Once the switches had left etcd it used 0.2 of its 3 cores, and there was still none.
That was a surprise: the stream nodes and the first planner now spent 78% of their time in libcrypto, as the system prefers
P-384. With a thousand handshakes in their loops, their own calls to the store timed out, and 748 dials at one node were
given up as timed out. A node now starts 128 dials in one sweep of its peers, and asks the kernel before it gives one up.
The next run had results after 56 s, 24 s of which are the first plan's lead. The machine's load differed between the runs.

## A store that goes back in time

After a start from an old disk, nodes kept cursors and watches from a future that no longer existed, and no result came.
Revisions do not show that: the store may pass a node's last one before the node looks. So a restore writes a new `epoch`
key before it lets any client in, every transaction is conditional on that key, and a node that meets another value starts again.

A backup is etcd's snapshot, not a list of keys, because webhooks' stored positions are revisions. The first restore looked
right and was not: the other members replayed the new log, which does not hold the database's earlier keys, and then
answered with an empty store. The restored member now takes a Raft snapshot first, and a test reads from the other two alone.

## Details as built in c54366f8

### Space

The leading planner deletes what is past the retention and archived, and then compacts the store, which frees the space.
A compaction walks every key, and takes about 2 s for an hour of 500 queries' results. The planner starts one only when the last has ended, and rests
twice as long as it took. So the space in use levels off once the retention is reached, at a little more than the results that are kept.
