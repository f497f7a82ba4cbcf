# A second drain ends a long query's alert as `cleared`

**Found by** an independent model tester of the fixes.

**How it showed.** A switch was undrained, and drained again in the next long window while another alert was open. The alert of an attack through it ended as `cleared`.

**Cause.** Both windows name the switch under `drained`, so `drained_since` keeps the first drain's date. Our fix of drains in long windows caused this.

**Fix.** A drain dates from the end of the last window in which its switch counted at all. The date moves only after that window is judged, so an alert that began and ended behind one drain still clears in the window of the undrain.

**Test.** `AlertRulesTest.ADrainDatesFromTheLastWindowInWhichItsSwitchCounted`. It failed when we undid the fix.
