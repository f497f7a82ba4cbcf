# After a switch limit was lowered, every switch was missing

**Found by** the `t-operator` tester. A deployment was restarted with fewer register bits. Every result named every switch as missing, until someone changed a query.

**Cause.** The switches refused the stored plan, and the planners laid it out again only for a change or for new usage.

**Fix.** After each window, the leading planner checks the plan against its limits, and lays it out again if it fails. If the queries no longer fit, it logs that.

**Cost.** One check of the program a window. Switches are missing until the new plan starts.

**Test.** `ReplanTriggerTest.APlanThatLoweredLimitsRefuseIsLaidOutAgain`.
