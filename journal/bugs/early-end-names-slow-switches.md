# A run that could not finish named switches that were only slow

**Found by** the simulator's seed 3000351, with a tight budget and two switches that sealed 2.5 s late.

**Cause.** A node to which most switches owe an answer takes itself for cut off. If no successor could help, it ended a run that could not finish at the time for its pins, and so named switches that still had time.

**Fix.** Such a run waits for first answers until its deadline, as any other does.

**Test.** `SlowSwitchTest.NorAreMostSwitchesByARunThatCannotFinish`.
