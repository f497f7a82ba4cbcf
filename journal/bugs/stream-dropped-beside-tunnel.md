# Real TCP segments were dropped as a tunnel's copies

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`stream_dropped_beside_tunnel`).

**It showed** as an `exact` 2,000 of 3,000 when a flow moved from a tunnel to another uplink.

**Cause.** Segments were matched by addresses and acknowledgement alone, so one outer packet explained a second of them.

**Fix.** Their sequence numbers must overlap. If both came in, the copy is certain only within 1 ms, and if the outer packet did not go on; else it is in doubt, as it may be a retransmission.

**Cost.** A host that takes over 1 ms to unwrap a packet has that window degraded.

**Test.** `CaptureIndexTest.ASegmentIsATunnelsCopyOnlyIfItHasTheSameData`.
