# A removed switch rejoins when its name is taken out of `[sites]`

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** After `node rm` and that edit, the switch restarted, joined in a site of its own, and was counted again.

**Cause.** A first switch without a site asked for its own name as one, which no member had, so it was taken for a new switch.

**Fix.** `Members::FindSeat`, written at the same time for another bug, matches a removed switch in any site if its file names none. The tester's script passed with no further change.

**Test.** `ClusterFileTest.ARemovedSwitchStaysOutWhenItIsTakenOutOfItsSite`.
