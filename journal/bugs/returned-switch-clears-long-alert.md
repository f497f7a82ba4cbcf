# A switch that left and returned inside a long window cleared a running flood's alert

**Found by** an independent model tester of the newest code.

**How it showed.** After `node rm` and `node add` in one long window, a steady flood fell under its threshold, and its alert ended as `cleared`.

**Cause.** [The fix for removed switches](removed-switch-clears-alert.md) took any switch that served in the result's last window for one that had only moved.

**Fix.** A switch has moved only if its name serves in the very next window.

**Test.** `LongMembersTest.ASwitchCountsInEachOfItsTerms` and `ASwitchThatMovesCountsOnce` now check `plan::LastRemoval`.
