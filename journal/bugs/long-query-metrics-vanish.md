# A restarted planner lacks a long query's metrics

**Found by** an independent model tester of the clients.

**How it showed.** They were missing until the next result.

**Cause.** It was not sought.

**Fix.** None has been tried.

**Test.** `KnownBugARestartedPlannerHasTheMetricsOfALongQuery`.
