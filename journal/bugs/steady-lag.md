# A reader that stayed a little behind was taken to be past the retention

**Found by.** The `clients` tester, an independent model (`steady_lag_410`, `steady_lag_no_fault`).

**How it showed.** `watch` ended, and a webhook got every kept event again.

**Cause.** A position's lowest window rose only when the reader had reached the newest settled mark.

**Fix.** The feed keeps the marks of all the revisions that it holds, and a position takes the one of its own revision.

**Test.** `SubscriptionTest.AReaderThatStaysALittleBehindStaysInsideTheRetention`.

**The script often gives up,** as it requires planner 0 to lead. The leader is whichever planner writes the key first, and no promise depends on which. Planner 1 led in two of three starts.
A copy that first restarts the other planners, so that planner 0 leads, passed all three times.
