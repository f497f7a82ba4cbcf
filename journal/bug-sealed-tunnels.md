# An unreadable tunnel counted twice unless its port or interface gave it away

**Found by** the `r-inputs` tester, an independent model, and in [the real captures](bug-changed-copies.md) of the `captures` fixer.

**It showed** so:

| the tunnel | `dumpcap` | true | before | now |
|---|---|---|---|---|
| UDP on a `tap`, port 443 | `-i any` | 470 | 1,045, exact | 470, degraded |
| UDP on a `tun` | `-i lan0 -i wan0` | 439 | 985, exact | 439, degraded |
| ESP on a `tun` | `-i lan0 -i wan0` | 467 | 1,039, exact | 467, degraded |
| TCP on a `tun` | `-i any` | 397 | 880, exact | 397, degraded |

The same went for a tunnel over an interface without link headers, for IPsec without directions, and for a tunnel's end on one link with the inner addresses cut off.

**A wrong guess** was that these files say nothing, since one pair of packets does not. But a cipher keeps the length.

**Fix.** `sealed_flows.cc` guesses, for each flow that may be a tunnel's, which sender's packets it holds and with what overhead. Each packet with a neighbour of the guessed length adds as many bits as that length is rare,
and each other packet takes one away. At 40 bits the flow is a tunnel's in the whole capture, and its packets are left out and degrade their windows. The inner ones count in their place, unless they come in at a tunnel's own interface: then those are left out. The rule only adds doubt.
A packet that shares an address with the flow, and DNS, are no evidence, as an answer may be longer than its question by a fixed amount.

**What failed.** Timing alone would take two calls on two uplinks for a tunnel, as they keep in step. So would lengths that repeat, which therefore count for nothing.
The first version left out whichever side came second. For packets that come out of a tunnel that was all that their sender sent, so a VPN gateway behind a tapped link
would have cost half the link (`ATunnelThatShowsInLengthsCostsNoOtherPackets`). The older rules for ports and interfaces stay, as they need only one packet.

Eight busy made-up captures of one link or two uplinks (small, uniform, steady and alternating lengths, and ESP in transit), and the 22 public ones, are as before.

**Cost.** One more pass if a tunnel is found, and all rules run on a capture of one sender if half of its ESP frames are next to one that is 20 to 160 bytes shorter.
At a million packets a second those rules take over 40 times the CPU, and 1.5 GB. If such a capture has no directions and shows the tunnel's interface too, old and new rules may
doubt opposite sides, and the degraded count was then 65 to 90% of the truth.

**Three bugs in this fix** were found by the next `r-inputs` tester. No tester has seen their mends.

| it showed | cause | mend | test |
|---|---|---|---|
| a tunnel that ends behind a core port: 200, `exact`, for 100 | the outer side was left out, where it never counted | all that the inner side's sender sends there is in doubt | `WhatComesOutOfATunnelAtACorePortIsInDoubt` |
| one stream in IPv4 and IPv6: 100, degraded, for 200 | IPv6's header is longer by the least overhead | a tunnel in IPv6 adds at least 40 bytes | `OneStreamInIpv4AndIpv6IsNoTunnel` |
| one ESP packet in 3,000,000 from one sender: 52 s and 1.5 GB, for 1.1 s and 26 MB | any ESP packet started all rules | the test of neighbours under Cost | `OneSendersEspInTransitIsNotSearchedForCopies` |

**Open.** The rule looks at 16 records and a sender's two nearest packets. So a tunnel in bursts of eight, or beside 5,000 to 20,000 other packets a second, still counts twice and is `exact`
(`KnownBugATunnelInBurstsCountsTwice`). There was no time to try a wider search. The third mend also misses an IPsec end in a capture of one sender without directions, if most of its ESP is in transit.

**No fix is possible for these.** In each row the two files can be equal byte for byte, and the right one is ordinary.

| a tunnel's end | no tunnel's end | test |
|---|---|---|
| a `tap`'s, with few packets or one length | a call on each of two networks | `KnownBugATapsTunnelOnAnUnusualPortCountsTwice` |
| the same over an interface without link headers | a call on each of two such uplinks | `KnownBugOneLengthOverAHeaderlessInterfaceCountsTwice` |
| the same for IPsec without directions | ESP and a call that pass through one link | `KnownBugAnIpsecEndWithoutDirectionsCountsTwice` |
| the same on one link, cut before the inner addresses | a call, and a tunnel that holds another | `KnownBugOneLengthOnOneLinkCountsTwiceIfItIsCut` |
| in TCP, without its interface | a proxy that adds a header to each request | `KnownBugATunnelInTcpWithoutItsInterfaceCountsTwice` |
| behind a queue of over a second from its first packet on | a host that drops what comes, and sends ESP of its own | `KnownBugAnUnreadableFlowThatIsAllQueuedCountsTwice` |

The first two rows were built on a real kernel, both ways, and `dumpcap` wrote the same frames. So it did for the fourth, apart from the random identification that the kernel gives
an outer packet. The kernel has no ESP for the third and the sixth, and the fifth was not built. The same was done for [a bridge](bug-bridge-in-one-interface.md) against a sender that repeats itself,
and for [the host's probe](bug-own-packets-at-core.md) against one forwarded from an interface that is not captured.

**Tests.** `CaptureIndexTest.ATunnelShowsInLengthsThatFollowOthers` and `TwoUplinksOrAServerAreNoTunnel`.
