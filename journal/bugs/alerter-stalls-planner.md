# With a switch down, alerts stalled the leading planner

**Found by.** A new independent model tester of the clients (`alerts_lag_switch_down`, `alerts_list_slow`).

**How it showed.** Alerts fell behind, and the planner answered nothing for seconds.

**Cause.** Each alert that was not in the rows was compared with every `affected` entry, on the event loop. `/v1/alerts` did the same.

**Fix.** `CoveredKeys` indexes the entries by their columns, prefix lengths and values.

**Test.** `AlertRulesTest.ManyAlertsAreJudgedAgainstManyEntries`.
