# Results are late when all nodes are far apart (open)

**Found by** `faults run full --seed 2 --everywhere --round-trip 80 --loss 1`, on an overloaded machine: results took 9 to 11 s when etcd's
leader failed, and a watcher that changed planners fell 220 s behind.

**Cause.** Nothing can be committed during an election, and at that distance one takes seconds.

**Tried.** After [the changes to delivery](bug-late-at-the-client.md), `short` ran once with the same options, with three runnable processes to a core.
It killed etcd's leader too. No result was wrong or missing, and none was late outside an outage: the worst took 4.23 s. It failed as `starved`, with 46 of 53 results exact
where 51 are needed. `full` was not run again.

Runs could end earlier by as much as an election takes. That was not built: it would cost every heavy query tuples in every window, and does nothing
for the elections that took longer than two windows.

**Test.** `TimingTest.KnownBugAResultIsOnTimeThoughAnElectionTakesSeconds`, expected to fail.
