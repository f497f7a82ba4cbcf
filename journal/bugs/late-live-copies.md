# A doubled mirror was exact if its copies were late, or in a flood

**Found by** an independent model tester (taps).

**How it showed.** Two routers mirrored one link, by paths that differed by 20 ms, and every count was doubled and `exact`. So was that of a mirror that had been found, a minute into a flood whose sources each repeated one packet. Both raised false certain alerts.

**Cause.** A copy at the same port counted only if it came within 5 ms or had fewer hops left. Others, and repeated packets, counted against copies, until the finding ended.

**Fix.** Late copies count if over four fifths of a port's packets have one. A finding holds while the sample has 16 packets at a port that came more than four times.

**Cost.** A port that has little but datagrams which are each sent two to four times is taken for doubled. If a mirror is mended in such a flood, results stay degraded until that ends.

**Test.** `EachKindOfCopy` and `DoubledMirrorTest.AFloodOfRepeatedPacketsEndsNoFinding`.

## Still open

A mirror that doubles under four fifths of a port's packets is missed if the copies are late, or are IPv6 datagrams or others without an identification, which an application may repeat (`KnownBugCopiesOfHalfOfAPortsIpv6DatagramsAreFound`).
Each retransmission also cancels up to four copies, and a flood of repeated packets can keep a doubled mirror from being found in the first place.
