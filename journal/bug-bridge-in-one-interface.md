# A bridge's two sides in one interface counted twice

**Found by** an earlier check of 35 forms of capture (K15).

**It showed** as `exact` results with every forwarded packet doubled, after `mergecap` of a bridge's ports, or from a switch that mirrors two ports to one.

**Cause.** Every frame on one link counted, since a bridge changes no byte and a flood of identical packets must count whole.

**A wrong guess** was that nothing could be known. One pair proves nothing, but a sender that numbers its packets does not send most of them exactly twice,
within 1 ms. A flood repeats more often, and a retransmission later.

**Fix.** If most numbered packets (an IPv4 identification, or TCP data) of one sender to one receiver come in such pairs, the interface may show two sides.
Then the second of any two equal frames on it, numbered or not, is left out and degrades its window, so the rest is a lower bound on both readings.

**What failed.** The tester `r-inputs` showed that one host's one pair was enough, and that all repeats then went, so another sender's flood of 3,000 counted as 1 (`one_pair_hides_flood`).
Now one pair counts only on an interface with little else, and half of a flood is left. A capture of one sender was also missed if the sides differed in a tag (`bridge_one_sender`).

**Cost.** One more public capture is degraded, `tcpdump-pptp.pcap`. It does hold each of one host's 8 packets twice, five of them once with padding and once without.

**Still open.** If no packet within a second is numbered, as with IPv6 and UDP alone, a doubled capture is byte for byte that of a sender who sends everything twice.
Doubting that too would degrade the output of most packet generators. Three copies, a copy over 1 ms later, and a bridge that forwards under half of a sender's packets are not noticed either.

**Tests.** `CaptureIndexTest.ABridgesTwoSidesInOneInterfaceAreInDoubt`, `AFloodOrAnOddRepeatIsNoBridge`, and `KnownBugABridgeOfFramesWithoutNumbersCountsTwice`.
