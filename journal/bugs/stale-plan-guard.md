# A node that was long cut off could commit under an outdated plan

**Found by.** A model that read the code.

**How it showed.** Reproduced in a unit test only: a follower's guard held although it had missed a plan.

**Cause.** The guard asked that no head up to the window be newer than the known one. That is true once all of them are deleted.

**Fix.** The known head must still be there, and be the last up to the window.

**Test.** `PlanLogTest.AGuardFailsOnceTheUnseenPlanHasBeenDeletedToo`.
