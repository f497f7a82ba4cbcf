# Repeated ERSPAN packets counted twice in lower bounds

**Found by** an independent model tester (oncall).

**How it showed.** A path that delivered each packet twice gave the bounds `[1400, null]` for 700, and a certain false alert.

**Cause.** Numbers that repeated were handled as a loss, which removes only upper bounds.

**Fix.** `RepeatedFrames` drops a frame that has the number and the first 64 bytes of one that came within half a second, so the window stays exact. The bytes and the time tell it from a sender that has restarted. Repeats in a tunnel without numbers are found as [a doubled mirror](doubled-live-mirror-is-exact.md).

**Cost.** With the watch for silence, about 35 ns for each tunnelled frame, and 512 kB for each interface.

**Still open** in captures, for too few repeats to show a doubled mirror: `KnownBugAFewFramesThatComeTwiceCountOnce`.

**Test.** `NamedTunnelTest.AFrameThatComesTwiceCountsOnce`.
