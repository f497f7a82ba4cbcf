# A short jump of a planner's clock put off all changes by 100 windows

**Found by.** The simulator, on seed 9738.

**How it showed.** The clock stood five hours ahead for 0.09 s while a plan was made. A pause did the same.

**Cause.** The next attempt's lead was one and a half times what the last had taken, by the wall clock.

**Fix.** The lead starts at no more than a window and a half, and little more than doubles with each attempt. A steady clock would have mended the jump, but not the pause. Work that is really slow may now take a few more attempts. The planner's one other span, in the clock witness, already asks again after a step.

**Test.** `RevisionTest.AClockThatJumpsDuringPlanningPutsOffNoChange`, `RevisionTest.APauseDuringPlanningPutsOffNoChange`.
