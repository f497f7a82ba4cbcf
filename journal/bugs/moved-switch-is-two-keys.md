# A switch that moved counted as two, in `exact` results

**Found by** an independent model tester (tester29).

**How it showed.** A switch moved to another address inside a long window. A count `by switch, ip.proto` that was joined with one `by ip.proto` then had two rows for it, of 33,286 and 36,422, and none past a threshold of 50,000.
`distinct ip.proto, switch` counted four of three switches. In the first ordinary window after a move, `previous` of such a count read 0 at that switch, so a query for jumps raised a false alert. All of these results said `exact`.

**Cause.** A move gives a switch a new id. Most tables leave `switch` out of their keys, and their readers merge switches by name. But a table that is read both with and without `switch`, or that has it among its elements, holds the id.

**Fix.** A switch writes the first id with its name. Ids are never taken out of the topology, so that one does not change. No format changes.

**Test.** `LongMembersTest.ASwitchThatMovesIsOneKeyAndOneElement` failed before the fix, in its two long queries. Both of the tester's scripts pass on real processes. The simulator's short query did not show the case of `previous`, which only the second script covers.

**A wrong turn.** The test still failed after the fix at first, because the simulator's nodes take their names from the workload and not from the plans.
