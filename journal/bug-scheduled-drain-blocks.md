# A scheduled drain puts off every other change (open)

**Found by.** The `changes` tester, an independent model (`scheduled_drain_blocks`).

**How it showed.** After a drain 90 windows ahead and an undrain 180 ahead, every change waited for 180 windows.

**Cause.** Such a plan is published at the far window, and no plan starts before the latest. The limit of 100 windows counted from that plan.

**Fix.** Only in part: the limit counts from now. The rest needs drains with windows of their own in the plan and the catalog, which was not attempted.

**Test.** `RevisionTest.TheLimitOnSchedulingCountsFromNow`. `RevisionTest.KnownBugAScheduledDrainHoldsUpNoOtherChange` shows what is open.
