# A busy node that was cut off named healthy switches

Partly fixed.

**Found by** the lead, with `simulate --seeds 10000`. Seed 2437: `merged_networks, window 5: switch_missing for no cause`.

**Cause.** The owner was cut off 2.84 s after the close. One part had waited for the budget, and first asked at 3.43 s. At 4.01 s it ended.
A run counted as cut off only once one of its *own* questions was 0.6 s old, and these were 0.58 s old. But it blames every switch
that has owed *the node* an answer for 0.6 s, and all three had. The node knew that it reached no switch, and named them all.

**Fix.** On a node that does not reach the switches, a run is cut off as soon as it has an open question to an overdue switch
(`Job::LacksMostSwitches`). It then leaves the result to a successor, as other runs do. In the seed, the successor commits at 4.40 s.

**Cost.** Such a result comes later, within the limit for a node that is cut off.

**Tests.** `CutOffTest.ARunThatAsksJustBeforeItsEndNamesNoSwitch`, and the seed in `Simulation.ANodeThatAsksLateAndIsCutOffBlamesNoSwitch`.
A first test, with 12 queries, passed without the fix. Not run on real processes: the gap depends on tens of milliseconds.

**Still open.** A sweep of 12 to 96 queries, with the cut at every tenth of a second, showed a second way, with 48 queries or more on a share of 500.
The budget has room for a pull to only one switch, at 3.38 s. The others are probed only when that one is overdue, at 3.98 s, and the runs end at 4 s.
The node still believes that it reaches most switches, so the results name that one. They are marked as degraded, so none is wrong.
`CutOffTest.ANodeWithRoomToAskOnlyOneSwitchDoesNotNameIt` shows it. A fix would blame a switch only after another has answered a later pull.
That changes when every run with a dead switch ends, so it was not tried this late.

That test has passed since [credits](../credits.md). They change when pulls leave, and not the rule for blame. So the sweep was run again, with 12, 24, 48, 72 and 96 queries and cuts from 0 to 3.9 s.
None of its 200 cases names a switch.
