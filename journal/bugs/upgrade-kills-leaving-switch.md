# The protocol level rose under a switch that was still to leave

**Found by** the independent model tester `deployment`.

**How it showed.** The switch could load no plan, and every result named it as missing.

**Cause.** Members with a scheduled removal were not asked for their level.

**Fix.** The level does not rise until such a member has left. That is decided with the change, by the cluster's time.

**Test.** `ConflictTest.TheLevelWaitsForAMemberThatIsStillToLeave`. It failed before the fix.
