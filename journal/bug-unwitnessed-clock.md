# A planner that heard no other node could publish a plan hours ahead

**Found by.** A model that read the code.

**How it showed.** Reproduced in a unit test only: with its clock two hours ahead, such a planner made a change.

**Cause.** It checked its clock only by the switches' answers and the stream nodes' reports.

**Fix.** It also checks it by the results that reach the store. While no switch answers and no result is committed either, there is still nothing to check by.

**Test.** `RevisionTest.APlannerThatHearsOnlyTheStoreChecksItsClockByTheResults`.
