# A new leader forgot the victims

**Found by** an independent model tester (samples).

**How it showed.** The leader was killed 12 s after an alert, and no switch kept the victim's samples.

**Cause.** Only the leader noted events, in memory, and a switch forgot the list after 30 s but copies a window after 60 s.

**Fix.** Every planner follows the events, from ten minutes before its start. A switch keeps the list for ten minutes unless it gets another.

**Cost.** Every planner parses the events, off its main thread.

**Test.** `LateVictimKeeperTest` and `AgentTest.AnAlertKeepsItsVictimsPart`.
