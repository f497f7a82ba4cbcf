# An unreadable tunnel counted twice unless its port or interface gave it away

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model, and in [the real captures](changed-copies.md) of the `captures` fixer.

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

**Cost.** One more pass if a tunnel is found, and all rules run on a capture of one sender if it shows an IPsec end.
At a million packets a second those rules take over 40 times the CPU, and 1.5 GB. If such a capture has no directions and shows the tunnel's interface too, old and new rules may
doubt opposite sides, and the degraded count was then 65 to 90% of the truth.

**Three bugs in this fix** were found by the next `r-inputs` tester.

| it showed | cause | mend | test |
|---|---|---|---|
| a tunnel that ends behind a core port: 200, `exact`, for 100 | the outer side was left out, where it never counted | all that the inner side's sender sends there is in doubt | `WhatComesOutOfATunnelAtACorePortIsInDoubt` |
| one stream in IPv4 and IPv6: 100, degraded, for 200 | IPv6's header is longer by the least overhead | a tunnel in IPv6 adds at least 40 bytes | `OneStreamInIpv4AndIpv6IsNoTunnel` |
| one ESP packet in 3,000,000 from one sender: 52 s and 1.5 GB, for 1.1 s and 26 MB | any ESP packet started all rules | a search for lengths alone comes first | `OneSendersEspInTransitIsNotSearchedForCopies` |

**Bursts and busy links** were the same tester's next find. The rule looked at 16 records and a sender's two nearest packets, and held one guess for each flow. So a tunnel in bursts of eight, or beside
thousands of other packets a second, still counted twice and was `exact`. So did an IPsec end in a capture of one sender whose ESP was mostly in transit, as the rules ran only if half of all ESP had a fitting neighbour.

`length_evidence.cc` now tests every guess that has fitted twice in a row, within 5 ms and 256 records. Each looks at the nearest 2, 8, 32 and all packets, and at those that follow its last fit, as a tunnel keeps the order.
One sender's capture with ESP of varied lengths gets this search alone, and all rules only if it finds a tunnel.

| made-up captures, on the real program | wrong and `exact` before | now |
|---|---|---|
| bursts of 1, 8, 16 and 64, padded or not | 6 of 8 | 0 |
| beside 20,000 packets a second, 0.05 to 3 ms apart or in bursts | 12 of 16 | 3, all padded and 1 or 3 ms apart |
| IPsec beside ESP in transit | 4 of 4 | 0 |

Twenty-four captures with no tunnel stay `exact`, and the 22 public ones are as before.

A wider search meets more chance. The first version took two uplinks whose lengths change together for a tunnel, and lost half of their packets (`TwoUplinksWhoseLengthsChangeTogetherAreNoTunnel`).
So a fit must be rare in three ways: on the lane, among the packets around it, and for the flow's other lengths. Counting those other lengths without their rarity hid a tunnel in a usual mix of sizes.
Following the order then took two uplinks with the same cycle or dialogue of lengths for a tunnel (`TwoUplinksWhoseLengthsGoRoundAreNoTunnel`). So there a step between two lengths counts only if it is new.

It costs most where all traffic is UDP in many flows of random lengths: `run` took 3.7 s of CPU for 1.8 s on 200,000 packets at 20,000 a second, and 6.3 s for 2.0 s at 200,000 a second.
With a usual mix of sizes it took 3.2 s for 2.0 s, and with few flows about as long as before. One sender's 404,000 packets with 1% ESP took 1.3 s for 0.7 s (one run each, on a loaded machine).
The first version cost five times. Now a flow without a sign gets the wide search for 64 of every 1,024 packets.
Those are its first 64, so short flows always get it. `r-captures`, an independent model, measured 14.7 s for 5.1 s on 500,000 packets in 25,000 flows (`short_flows_slow.py`),
8.0 s for 4.4 s on 2,000 calls, and 7.5 s for 5.1 s on flows like QUIC's. The results were still `exact`, and the cost stays.

**Open.** A tunnel that pads to 16 bytes shows too little if tens of its inner sender's packets, of all lengths, lie between the two sides (`KnownBugAPaddedTunnelBehindManyOtherPacketsCountsTwice`):
about half of all packets then have a fit. Its inner addresses or its usual delay might narrow the search, which was not tried.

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
an outer packet. The kernel has no ESP for the third and the sixth, and the fifth was not built. The same was done for [a bridge](bridge-in-one-interface.md) against a sender that repeats itself,
and for [the host's probe](own-packets-at-core.md) against one forwarded from an interface that is not captured.

**Tests.** `CaptureIndexTest.ATunnelShowsInLengthsThatFollowOthers`, `ATunnelShowsInBursts`, `ATunnelShowsBesideOtherPackets`, `AnIpsecEndShowsBesideEspInTransit` and `TwoUplinksOrAServerAreNoTunnel`.
