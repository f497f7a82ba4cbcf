# `set-time --discard` ended a long query's reopened alert as `query_removed`

**Found by** an independent model tester (tester26, `discard_removes_long_alert`).

**How it showed.** An alert of a query with `every` ended under a wrong time. After the discard it got a second `end`, with `query_removed`, though the query and the attack went on.

**Cause.** The reopened alert lacked its query's window length. So the alerter awaited a result in the next short window, found none, and took the query for removed. Alerts that a restore owes an `end` lacked the length too.

**Fix.** Both keep the length. As events of 1f5320cc do not state it, the alerter also never ends a query's alerts inside a long window that the catalog says is running. That rule had covered only a version's first window.

**Test.** `RewindTest.ALongQuerysAlertIsOpenAgainIfItsEndWasDiscarded`. Its first form passed without the fix; it needs the catalog's version, and a discard inside a long window. No test covers the length after a restore.
