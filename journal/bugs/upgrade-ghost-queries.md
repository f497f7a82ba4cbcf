# Removed queries pushed running ones out in an upgrade

**Found by.** The `operator` tester, an independent model (`upgrade_ghost_queries`).

**How it showed.** 44 of 84 running queries were `failed` after an upgrade that came soon after 84 others were removed.

**Cause.** The rebuilder planned the texts of all stored plans at once.

**Fix.** It plans the latest standing queries first. It then goes back plan by plan, drops the texts that a plan lacks, and fits the others in the room that is left.

**Test.** `RebuilderTest.QueriesThatWereRemovedTakeNoRoomFromRunningOnes`.
