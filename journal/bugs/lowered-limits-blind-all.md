# Lower switch limits left every query without an answer

**Who found it.** The independent model tester `deployment`.

**How it showed.** After `stages` and `register_bits_per_stage` were lowered in every file, each result named every switch as missing, and `status` said to repair the switches.

**Cause.** The planner only tried to lay out the same forms with all their guarantees. When that failed it logged an error, and kept the plan that the switches refused.

**Fix.** It then plans the queries afresh with the code that an upgrade uses, and those that fit in no form become `failed`. Raising the limits used to mend everything, so a planner that starts tries those queries again.

**Test.** `ReplanTriggerTest.AQueryThatLoweredLimitsCannotHoldFailsAloneUntilTheyAreRaised`.
