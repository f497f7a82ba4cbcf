# A test of a burst read before the kernel had delivered it

**Found by** the project's CI, in one run under AddressSanitizer.

**How it showed.** `FrameQueueTest.ABurstOfSegmentsIsReadWholeOrKnownToBeShort` read 512 of 2,000 segments, and no loss was counted.

**Cause.** The test took the return of `send` for the arrival of every segment. The kernel delivers frames for a few milliseconds, and leaves the rest to `ksoftirqd`. The first guess, a loss in the rings' fan-out that nothing counts, was wrong. With 16 copies on two cores, 4 of 160 runs with rings read too few, and each got exactly the remainder from a second read. A switch counts such frames in the window in which they reach it.

**Fix.** The test reads on until all segments have come or a loss is counted, and then once more. Its assertions are unchanged, so a frame that is lost unseen still fails it.

**Test.** The same test, which then passed 480 of 480 runs under that load.
