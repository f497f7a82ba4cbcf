# A drain or a removal in a long window ended a running attack as `cleared`

**Found by** two independent model testers. [An earlier fix](drain-empties-long-window.md) caused the drain's half.

**How it showed.** The switch that carried an attack was drained or removed inside a long window. That result had the key, and the next one cleared it.

**Cause.** Both rules took a result for one instant, its last window. So the switch seemed to have gone before the key was seen.

**Fix.** For alerts, a drain that began inside a result dates from just after it, and that switch's rows are not muted. A removal is compared with the first window of the last result that had the key.

**Tests.** `ADrainInAnAlertsFirstWindowNeitherMutesNorClearsIt` and `AKeyIsNotClearedIfASwitchWasRemovedInItsLastLongWindow` fail without it.
