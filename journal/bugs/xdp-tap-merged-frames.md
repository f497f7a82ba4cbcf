# With AF_XDP on a tap, ten segments counted as one packet

**Found by** the independent model tester `inputs`.

**How it showed.** 1,000 segments were an `exact` 100.

**Cause.** The test for "a card or a veth" let a tap through, whose driver hands merged frames to an XDP program.

**Fix.** `xdp` is refused on every kind but those two.

**Test.** `FrameQueueTest.AMergedFrameFromATapIsNoPacket`, over rings and AF_XDP. It failed before the fix.
