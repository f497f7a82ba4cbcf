# A sampled switch joined at level 2, and held the level down

**Found by** an independent model tester (upkeep).

**It showed** so: The router exited with 2, and as a silent member kept the level from rising.

**Cause.** It enrolled before it checked the level.

**Fix.** It waits for the level before it enrols. One that is a member already waits with its id, and answers probes.

**Cost.** None.

**Test.** `SampledInput.WaitsForTheLevelAndAsAMemberOnlyOnceItAnswersProbes`.
