# A scenario's outage left a long result short, and `exact`

**Found by.** The independent model tester `record` (`scenario_outage_undercounts_long_window`).

**How it showed.** The result had half of the switch's packets, and named no switch.

**Cause.** The switch's new life got a timeline that began after the outage, so it took the earlier windows for time before the replay.

**Fix.** It keeps the cluster's timeline, and is told in which window to begin.

**Test.** `test_a_switch_that_a_scenario_took_down_is_missing_from_the_long_window`.
