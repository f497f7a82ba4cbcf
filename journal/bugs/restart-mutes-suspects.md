# On a short budget, a switch's restart muted a query with `previous`

**Found by.** It was a known issue, which the independent model tester `deadlines` showed on real processes (`restart_mutes_suspects`).

**How it showed.** 11 of 14 sudden crowds raised no alert in the window after a restart.

**Cause.** Suspects come from a second run without the restarted switch, which began only when the first had spent the tuples.

**Fix.** The second run is served first. That alone still lost the alert at three budgets of the test, as the first run sampled its keys before it asked about the earlier window. So the first round now asks the switches that were missing from the last run whether they hold that window, and does so before its scan takes the grant. On real processes, 1 to 3 of the 14 crowds still raise no alert. The trace shows all tuples going to the second run, at about 400 a key. A key needs a larger sample there, as it is nearer its threshold without the restarted switch. With both switches simply down, and so no second run, 5 of the 14 raised none.

**Test.** `SuspectedAlerts.ARestartCostsNoneOnAShortBudget`.
