# A drain raises an alert for low traffic at that switch

**Found by** an independent model tester of the fixes.

**How it showed.** A long query for low counts by `switch` raised a certain alert about a switch that was drained in mid-window.

**Cause.** Since our fix of drains in long windows, the switch counts until its drain, and its row raises alerts.

**Fix.** None has been tried.

**Test.** None yet.
