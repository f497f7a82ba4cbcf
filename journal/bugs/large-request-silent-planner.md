# A large request waited long for a silent planner

**Found by** reading, by a model tester, and then shown by a test.

**Cause.** The client gave a planner 2 s, and 100 s more for each megabyte, up to half of its timeout. It could not tell a planner at work from a paused one.

**Fix.** While it waits, it sends the planner a small request four times a second. One that has no answer in 2 s ends the attempt. That time
doubles with each round of planners, so a planner whose event loop is busy gets its turn.

**Test.** `ServerTest.ALargeChangeLeavesASilentPlannerAsSoonAsASmallOne`.
