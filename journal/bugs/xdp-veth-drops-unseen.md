# With AF_XDP on a veth, 40% of a burst was lost in `exact` results

**Found by** the independent model tester `inputs`.

**How it showed.** 19,800 segments were counted as 9,612 to 13,404.

**Cause.** An XDP program gives a veth a queue of 256 frames. Linux counts what overflows it only at the sending end, and the switch watched only its own.

**Fix.** The other end's `tx_dropped` counts as a loss of any veth on the way, also across namespaces. If it cannot be read and the veth has such a queue, no window is exact.

**Test.** `FrameQueueTest.ABurstOfSegmentsIsReadWholeOrKnownToBeShort`, over rings and AF_XDP. It failed before the fix.
