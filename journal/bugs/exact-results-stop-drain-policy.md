# Exact results kept a dead switch from being drained

**Found by** an independent model tester of the fixes.

**How it showed.** The switch stayed undrained in three runs of three. On 1f5320cc it did in two, so our fix of the policy made this worse.

**Cause.** The policy read each window's last eight results, and those may be exact without the switch.

**Fix.** It keeps the latest result for each different list of missing switches, which it finds without parsing. To keep the last eight degraded ones would have failed in the same way, beside queries whose filters name other switches.

**Test.** `DrainPolicyTest.DrainsASwitchThoughMostResultsAreExactWithoutIt`, which was expected to fail before.
