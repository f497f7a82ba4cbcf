# Merged segments within the MTU counted as one packet

**Found by** the independent model tester `inputs` (`merged_segments_count_once`).

**It showed** as `exact` 500 for 1,000 segments, in a capture whose handshake allowed only half their length.

**Cause.** The only sign of merging that was sought was a length over `mtu`.

**Fix.** `SegmentSizes` remembers the size that each SYN announces, in a table of 65,536 places. A longer segment is treated like one over the MTU, which [was later narrowed](small-mss-hides-flood.md). The tester proposed to degrade the whole capture, but only the segment's window is, as for the MTU.

**No fix is possible without the handshake.** One segment of 1,072 bytes, and two of 536 that offload merged, are the same bytes in a capture. The same holds for UDP.

**Tests.** `CaptureIndexTest.ASegmentOverItsReceiversSizeDegradesItsWindow`. The tester's script exits 0, with and without `--control`.
