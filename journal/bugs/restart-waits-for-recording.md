# `node restart` stopped counting until the recording was idle

**Found by** an independent model tester (upkeep).

**How it showed.** During a scan or a stalled disk, the switch stood still for 9 to 100 s, and was missing from live results.

**Cause.** Before it forks, the old process joins all its threads on the loop that counts.

**Fix.** The recorder first rests, and the process polls until it is idle. After 30 s the restart is called off.

**Cost.** A restart fails while the recording's disk hangs.

**Test.** `AgentTest.RestsForARestartAndThenAnswers`.
