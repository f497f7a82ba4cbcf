# Exact results keep a dead switch from being drained

**Found by** an independent model tester of the fixes.

**How it showed.** The switch stayed undrained in three runs of three. On 1f5320cc it did in two, so our fix of the policy made this worse.

**Cause.** The policy reads each window's last eight results, and those may be exact without the switch.

**Fix.** None has been tried.

**Test.** `DrainPolicyTest.KnownBugDrainsASwitchThoughMostResultsAreExactWithoutIt`.
