# A stored `end` event was overwritten

**Found by.** The `clients` tester, an independent model (`end_overwritten`).

**How it showed.** The last query was removed while its results were held up. Its alert ended by the clock, the late results started it again, and the second `end` was put under the first one's key.

**Cause.** The alerter ended a removed query's alerts by the latest plan and the clock. Neither says which results are still to come.

**Fix.** One rule: a query's alerts end at the first window that has no result of it. The alerter knows that once the log has passed the window. If no query is left to move the log, it reads the plan of that very window. The event log's settled mark waits at the window, so no result's events can share its key.

A first design stored each query's last window beside the cursor. Asking the store whether the awaited result exists needs no new record, and works on old stores. A first draft took the settled mark for every query's last window after a restart, which would have ended the alerts of a query that began after the mark.

Not closed: with no query left, a planner whose clock is over three windows ahead could end alerts at a window for which the query is then added again. It was not reproduced.

**Test.** `AlerterTest.TheLastQuerysAlertsEndOnlyAfterItsLateResults`.
