# Results are late when all nodes are far apart (open)

**Found by** `faults run full --seed 2 --everywhere --round-trip 80 --loss 1`, on an overloaded machine: results took 9 to 11 s when etcd's
leader failed, and a watcher that changed planners fell 220 s behind.

**Cause.** Nothing can be committed during an election, and at that distance one takes seconds.

**Tried.** After [the changes to delivery](late-at-the-client.md), `short` ran once with the same options, with three runnable processes to a core.
It killed etcd's leader too. No result was wrong or missing, and none was late outside an outage: the worst took 4.23 s. It failed as `starved`, with 46 of 53 results exact
where 51 are needed. `full` was not run again.

Runs could end earlier by as much as an election takes. That was not built: it would cost every heavy query tuples in every window, and does nothing
for the elections that took longer than two windows.

`short` ran again later with the same options, at two runnable processes to a core, and every promise held. It killed etcd's leader once, and the worst result outside an outage took 4.57 s.
One election proves little. With the 800 ms timeout that this distance needs, a write that went to the dead leader is sent again after 2.4 s, and a split vote adds up to 1.6 s.
After a run that ends at 2.85 s, that is over 6 s. The test would pass if runs ended 0.2 s sooner, but an election that began 0.2 s sooner and ended at the same time would then fail it again.

**Since [the deadline is 3.5 s](../one-deadline.md),** an election may take 2.4 s. The independent model tester `deadlines` had seen 6.0 to 9.2 s (`election_among_far_nodes`).
With its pause moved to 3.45 s, eight tries took 4.9 to 5.7 s. Two beside two other clusters took 5.99 and 6.56 s, for a reason that was not found. A split vote would still be too long.

**Tests.** `ElectionTest`, and `TimingTest.KnownBugAResultIsOnTimeThoughFarMembersSplitTheirVote`, which is expected to fail. It needs a slow switch, since throttled runs end at 2.4 s. Without one it passes, as `AThrottledResultIsOnTimeThoughFarMembersSplitTheirVote`.
