# A switch that missed a plan was lost to queries whose tables it had

**Found by** the check of 0.5.0's promises, from reading. It has not been shown with real processes.

**Cause.** Queries that read the same cells take in each other's answers. A switch that missed a newcomer's plan answers that it does not
know the newcomer's view, and the older queries took that for an answer about their own.

**Fix.** Such an answer is not passed on.

**Test.** `SharedReads.ASwitchThatLacksOneMembersViewIsNotLostToTheOthers`.
