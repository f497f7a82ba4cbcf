# A bridge's two sides in one interface counted twice

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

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

**Frames without numbers, three copies and slow copies** still counted. The file has more evidence than numbers: a sender's frames differ from each other, and yet most come equally often.
`doubled_links.cc` now also takes that for a bridge, for two to four copies within 0.9 s, if such frames outnumber the sender's others by three. A frame is evidence only if its content is new, or its repeat is ten times as quick
as the sender's pace. That spares generators which send one payload from many addresses. Packets to groups are no evidence, as LLMNR and SSDP repeat them. Of a flood, one frame in as many as there are sides is kept,
and only the first if the bridge is slow: the copies that reach the next window would make its count too high.

A real TCP capture of 216 frames, merged with one or two copies of itself 20 µs, 5 ms or 0.4 s later, gave an `exact` 432 or 648 in five of the six cases. All now give 216, degraded. The public captures are as before.
At first any repeat had a capture of one sender read a second time. The traces of `gen` have many, and took ten times as long to index. `repeat_sampler.h` now asks for the second pass only if most frames of a second come two to four times.
Frames were also tallied by TTL, where a few of a generator's could agree by chance.

**No fix is possible for the rest.** In each row the two files are equal byte for byte. To doubt the left is to degrade the right, which is ordinary, and whose full count is what a query about floods is for.

| a bridge's two sides | one link |
|---|---|
| 1,000 equal packets | a flood of 2,000 equal packets |
| one payload from a new port every 2 ms, with copies 1 ms later | a generator that sends a packet each ms, two from each port |
| one or two packets without numbers in three seconds | duplicate acknowledgements over IPv6 |
| copies a second later | a client that retries, or `tcpreplay --loop 2` |
| under half of a sender's packets are forwarded | a sender that repeats some packets |

**Tests.** `CaptureIndexTest.ABridgesTwoSidesInOneInterfaceAreInDoubt`, `ABridgeNeedsNoNumbersAndMayBeSlowOrHaveThreeSides`, `AFloodOnABridgeIsNotOvercounted`, `AFloodOrAnOddRepeatIsNoBridge`,
`AGeneratorOrARetryIsNoBridge`, and `KnownBugABridgeOfOneFrameWithoutANumberCountsTwice`.
