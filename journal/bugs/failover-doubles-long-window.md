# A long window counted a switch's drained time

**Found by** an independent model tester. [An earlier fix](drain-empties-long-window.md) caused it.

**How it showed.** Two switches got one mirror, and one of them was drained. A request swapped their roles in a long window, and 200 packets were an `exact` 400.

**Cause.** A switch counted for all of a long window if it was in service in any part of it.

**Fix.** Long tables leave out drained windows, as they do those of a non-member, so a long count is the sum of the short ones. `drained` names a switch that was drained in any part, and `partly_drained` says which of them also counted.
The first try degraded every such result, because a switch's part of a plan had no drains. It has them from protocol level 2 on. Below that, the last release's rules hold again: a drain at the close leaves the switch out, and a switch that has left is missing.
That also ends a second find, in which an old planner forgot a removed switch's drain, and its packets were counted.

**Cost.** A switch that hears late of its drain is missing from that long window.

**Tests.** `AFailoverToADrainedSwitchCountsEachWindowOnce`, `ASwitchCountsUntilItIsDrained` and `ASwitchThatWasDownOnlyWhileDrainedLacksNothing` failed before. `InAnUpgradeADrainAtTheCloseDecidesAndASwitchThatLeftIsMissing` was written with the fix. It failed when stream nodes took level 1 for level 2.
