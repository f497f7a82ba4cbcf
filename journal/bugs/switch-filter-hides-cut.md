# A test of `switch` or `site` hid cut packets

**Found by** the `t-clients` tester, an independent model, with a fuzzer of its own (`switch_filter_hides_cut`).

**It showed** as an `exact` result with no rows, where the truth was 30, for a payload query on one switch whose capture had a snap length. It passed if that switch was the first by name.

**Cause.** The fix for cut packets asked the batch which switch it came from. In a switch's own process that is always 0; the data plane has its own record, which the rest of it uses.
Tests within one process fill in both, and so missed it. No other part of the data plane reads the batch's.

**Fix.** `CutPackets` gives the plane's switch and site to the test.

**Test.** `CutPackets.TheSwitchAndSiteAreThoseOfThePlane`.
