# A planner that was down ended alerts again after a restore

**Found by** an independent model tester of the fixes (`restore_ends_alert_twice`).

**How it showed.** Alerts ended while one planner was down. After a later backup was restored, each got a second `end`, with the reason `restored` and a wrong duration.

**Cause.** The fix for alerts that a restore forgets trusted a planner's copy of the open alerts however old it was, and saw only the `end` events that came after its start.

**Fix.** Before it owes any `end`, a planner reads the events since its copy from the history, and drops the alerts that have ended. If the history cannot be read for 30 beats, it ends them anyway. Comparing revisions was considered, but they repeat after a restore.

**Tests.** `RestoredTest.APlannerThatWasDownEndsNoAlertAgain`.
