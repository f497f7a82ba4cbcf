# Newer costly joins take the results of running queries (open)

**Found by** two independent model testers who read [the work queue](bug-many-costly-queries.md).

| script | it shows as | cause, by reading |
|---|---|---|
| `joins_starve_running` | Beside six newer joins, a plain distinct count is `throttled` in 4 to 8 of 13 windows, with the budget idle. | A join's step of a second or two gets in between each of its steps, on the node's one thread for heavy work. |
| `taken_over_large_result_blank` | While its owner is dead, the oldest query, of 14,800 rows, gets only `deadline`, and a newer join gets rows. | A query that was taken over ranks behind all of the node's own costly ones. |

**Tried.** A second thread for heavy steps was written for the first, but not kept: there was no time to check that steps can safely run at once. Nothing was tried for the second.

**Test.** `WorkQueue.KnownBugOrdinaryStepsDoNotWaitForCostlyOnes` shows the first.
