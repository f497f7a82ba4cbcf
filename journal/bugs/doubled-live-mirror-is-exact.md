# A doubled live mirror gave exact double counts

**Found by** an independent model tester (oncall).

**How it showed.** A mirror of both sides of a router gave 1,400 for 700, as `exact`, and a certain false alert.

**Cause.** The sample saw the twins, but they served only as evidence against transit.

**Fix.** The switch runs the [one check for copies](../live-copies.md) on its own ports. It gives no counts, digests or preview for the window in which it finds copies, and from then on `CopyFilter` leaves them out.

**Cost.** One window without the switch's counts, which also takes its part of any long window. While the filter is on, a frame costs about twice the CPU, and the switch 16 MB.

**Not chosen.** To treat the switch as one that counts transit leaves a cluster of one switch with no rows at all. A Bloom filter would count a flood of equal packets as one packet.

**Test.** `EachKindOfCopy`, `DoubledMirrorTest` and `SwitchNodeTest.GivesNoCountOfAWindowThatHasCountedCopies`.
