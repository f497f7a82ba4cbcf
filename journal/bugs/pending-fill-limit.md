# Keys that never became alerts used up the 1,000

**Found by.** The `clients` tester, an independent model (`pending_fill_limit`).

**How it showed.** With a switch down and a start hold, a real attack got no alert with its key.

**Cause.** A key that waits for its start hold is kept while it is in doubt, and counted towards the limit.

**Fix.** When rows find no room, the waiting keys that are not in the rows are dropped first.

**Test.** `AlertRulesTest.KeysThatWaitInDoubtLeaveRoomForAnAttack`.
