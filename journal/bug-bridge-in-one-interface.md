# A bridge's two sides in one interface counted twice

**Found by** an earlier check of 35 forms of capture (K15).

**It showed** as `exact` results with every forwarded packet doubled, after `mergecap` of a bridge's ports, or from a switch that mirrors two ports to one.

**Cause.** Every frame on one link counted, since a bridge changes no byte and a flood of identical packets must count whole.

**A wrong guess** was that nothing could be known. One pair proves nothing, but a sender that numbers its packets does not send most of them exactly twice,
within 1 ms. A flood repeats more often, and a retransmission later.

**Fix.** If most numbered packets (an IPv4 identification, or TCP data) of one sender to one receiver come in such pairs, the interface may show two sides.
Then every repeat on it, numbered or not, is left out and degrades its window, so the rest is a lower bound on both readings.

**Cost.** One more public capture is degraded, `tcpdump-pptp.pcap`. It does hold each of one host's 8 packets twice, five of them once with padding and once without.

**Still open.** If no packet within a second is numbered, as with IPv6 and UDP alone, a doubled capture is byte for byte that of a sender who sends everything twice.
Doubting that too would degrade the output of most packet generators.

**Tests.** `CaptureIndexTest.ABridgesTwoSidesInOneInterfaceAreInDoubt`, `AFloodOrAnOddRepeatIsNoBridge`, and `KnownBugABridgeOfFramesWithoutNumbersCountsTwice`.
