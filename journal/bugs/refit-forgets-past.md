# Planning afresh dropped a query's inherited past

**Who found it.** An independent model tester, who tried to break [the fix for lowered limits](lowered-limits-blind-all.md).

**How it showed.** After a label was edited and a limit lowered, a query with `earlier` gave false rows in exact results. No release had this bug.

**Cause.** The new plan was built from the catalog, which does not say whose past a version goes on with.

**Fix.** Each query also carries over its past, its trial and its seniority.

**Test.** `ReplanTriggerTest.PlanningAfreshKeepsAnInheritedPast`. The same tester showed that age does not decide which query fails. That is open, and two tries at a unit test did not show it.

**Since then.** Age now decides, as `ReplanTriggerTest.UnderLoweredLimitsTheNewerOfTwoRivalsFails` shows.
