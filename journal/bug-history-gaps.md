# A restarted planner showed stored results as missing

**Found by.** The `clients` tester, an independent model (`history_gaps`).

**How it showed.** `history` and the first `/v1/timeline` lacked the windows before the restart.

**Cause.** Only the timeline began to read them, and it did not wait.

**Fix.** Both routes wait for the reading, unless the store is away.

**Test.** `ServerTest.APlannerThatStartsLateShowsTheEarlierResults`.
