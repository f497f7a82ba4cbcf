# A failed query was not tried again at a restart

**Found by** an independent model tester of the operator's tools.

**How it showed.** Limits were put back, and 18 queries stayed failed if the switches started late or the budget changed too.

**Cause.** A planner's one try was used up by a new layout, or by a change that failed as the time was not known.

**Fix.** A try counts only once it has published a plan, or found that no query fits.

**Test.** `ReplanTriggerTest.AFailedQueryIsTriedAgainThoughTheSwitchesAreLateAndTheBudgetChanges`.
