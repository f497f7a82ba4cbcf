# With a retention of over 100,000 windows, results filled the store

**Found by** the `t-operator` tester, a model (`long_retention_stops`).

**How it showed.** With one light query and a retention of 30 days, nothing was deleted, and results stopped for good at 90% of the quota.

**Cause.** To bound its memory, a planner forgot the weights of all but the last 100,000 windows. Those alone never reached the cap.

**Fix.** Older windows are weighed in runs, so no byte is forgotten. The cap then deletes a whole run at a time.

**Test.** `JanitorTest.WeighsMoreWindowsThanItCanTellApart`.
