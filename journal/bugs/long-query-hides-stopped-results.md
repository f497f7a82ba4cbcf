# One query with long windows hid that all results had stopped

**Found by** an independent model tester (connectors), with `long_query_hides_stopped_results`.

**How it showed.** The stream nodes were cut off from the store. Beside one query with `every 1m`, `needlepoint_results_stopped` stayed 0 for 50 s, so the manual's rules paged nobody.

**Cause.** `JudgeHealth` needed every query to be overdue, and a long query whose last result came before the stop is not.

**Fix.** Results have stopped if no query has a result for the latest window in which one was owed, or for a later one.

**Cost.** If the only short query is stuck beside long ones, results count as stopped too.

**Test.** `HealthTest.ALongQueryThatOwesNothingSinceHidesNoStop`.
