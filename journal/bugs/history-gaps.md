# A restarted planner showed stored results as missing

**Found by.** The `clients` tester, an independent model (`history_gaps`).

**How it showed.** `history` and the first `/v1/timeline` lacked the windows before the restart.

**Cause.** Only the timeline began to read them, and it did not wait.

**Fix.** Both routes wait for the reading, unless the store is away, and for 0.5 s at most.

**What failed.** At first they waited without a limit. `faults run crowded --seed 1` then broke off, as all three planners had restarted, and none showed a query
within the 2 s that a client waits. The wait is the likely cause; the run's logs do not prove it.

**Test.** `ServerTest.APlannerThatStartsLateShowsTheEarlierResults`.
