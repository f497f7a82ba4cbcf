# A drain took a switch out of all of the open long window

**Found by.** It was a known issue.

**How it showed.** A drain in an hour's last minute left the switch's other 59 minutes out of a result that said `exact`.

**Cause.** A long window went by the drains in force at its close.

**Fix.** A drain now leaves a switch out only of the long windows that it covers wholly, and plans remember its start for that long. Pausing the long tables during a drain would be more precise. But a drained switch is often cut off from the plans, and it would then lose the whole window on its return.

**Cost.** If the switch stops before the open window closes, that result is degraded.

**Test.** `LongMembersTest.ASwitchCountsUntilItIsDrained` and `ADrainDoesNotHideThatEarlierCountsAreLost`. Both failed when a drain at the close left the switch out of the whole window again.

This fix [counted the drained time too](failover-doubles-long-window.md), and that entry has the rule and the tests that replaced it.
