# A bridge of cut or multicast packets counted twice

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`bridge_cut_or_multicast`).

**It showed** as an `exact` 200 for 100.

**Cause.** Neither was evidence of a bridge.

**Fix.** A cut packet is if 16 bytes of its payload are left, and one to a group if it repeats within 0.1 ms.

**Test.** `CaptureIndexTest.ABridgesFramesMayBeCutOrSentToAGroup`.
