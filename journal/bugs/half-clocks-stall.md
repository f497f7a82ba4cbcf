# With half of the switches' clocks wrong, a short cut stopped all results

**Found by.** A new independent model tester of the core's fixes (`half_clocks_stall`).

**How it showed.** Two of four switches were 2 s behind, and the others were cut off for 9 s. No result came until the clocks were mended.

**Cause.** The [fix for wrong stream clocks](stream-clock-behind.md) took the vote from peers. A node in doubt needed most switches to agree, so a tie held it.

**Fix.** A switch that agrees confirms the clock unless most disagree.

**Test.** `NodeClock.IsTrustedAgainOnceHalfOfTheSwitchesAgree`.

**Since replaced.** The votes are gone: see [one time for the cluster](../cluster-time.md). Tests of the votes themselves went with them.
