# A long query's metrics vanished when a planner restarted

**Found by** an independent model tester.

**How it showed.** They were missing for up to an hour, as was the result in `query ls`.

**Cause.** A planner knew only the results that had come since its start.

**Fix.** As it starts, it reads each long query's latest result from the store.

**Test.** `PastRoutesTest.ARestartedPlannerHasTheMetricsOfALongQuery`. It replaces an expected failure whose query had no `every`.
