# On a short budget, a switch's restart muted a query with `previous`

**Found by.** It was a known issue, which the independent model tester `deadlines` showed on real processes (`restart_mutes_suspects`).

**How it showed.** 11 of 14 sudden crowds raised no alert in the window after a restart.

**Cause.** Suspects come from a second run without the restarted switch, which began only when the first had spent the tuples.

**Fix.** The second run is served first. That alone still lost the alert at three budgets of the test, as the first run sampled its keys before it asked about the earlier window. So the first round now asks the switches that were missing from the last run whether they hold that window, and does so before its scan takes the grant. On real processes, 1 to 3 of the 14 crowds still raised no alert. The trace showed all tuples going to the second run, at about 400 a key. A key needs a larger sample there, as it is nearer its threshold without the restarted switch. With both switches simply down, and so no second run, 5 of the 14 raised none.

**The second fix.** The restarted switch has the whole present window, so leaving it out threw away what makes a proof cheap, and any key that needs it to pass the threshold. Taking its lost window as empty would make all its steady hosts look new. So the first run's rows are suspects too if they hold on an estimate: each key had the share at that switch that it has now. The others must have a quarter of the key. The run whose next round is cheaper goes first. Our first try applied that to scans too, and lost the alert at one budget of the test, so it now applies only once the second run wants spills. All 14 crowds raised an alert in three runs of the script.

**What is left.** A new flood that enters only at the restarted switch leaves the same counts as a steady host there, so no rule can suspect the one without the other. There is no estimate for a query that also uses `earlier`, or whose `previous` has other keys or mirrors packets. Nor is there for the parts of a query whose owner ranks or adds up their rows: the property tests found a `top` that mixed the two runs' values.

**Tests.** `SuspectedAlerts.ARestartCostsNoneOnAShortBudget`, and `PastTest.ANewcomerIsSuspectedThoughItNeedsARestartedSwitchAndASteadyHostIsNot`, which was expected to fail before. `KnownBugANewcomerThatOnlyARestartedSwitchSeesIsSuspected` shows what is left.

An independent model tester then found 13 suspects in a `top 10`, as the two runs' lists were united. No query with `top` has an estimate now: `ATopHasNoMoreSuspectsThanRowsAfterARestart`.
