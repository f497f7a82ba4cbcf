# A copy that was changed twice, or changed and queued, counted again

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `captures` fixer, a model, with real captures of a Linux router. Its 30 set-ups had routing, bridging, VXLAN, and GRE, ESP, UDP and TCP tunnels made by a program on a
`tun` or `tap`, with and without masquerading, offload and a `tbf` queue of 3 s. `dumpcap` took each in six or seven ways, and the truth was what came in at the two physical ports.
The kernel has no GRE, IP in IP, Geneve, WireGuard or ESP of its own, so Linux's IPsec is still tested only with made-up frames.

**It showed** so:

| the router | `dumpcap` | true | before | now |
|---|---|---|---|---|
| VXLAN, queued | `-i any` | 160 | 217, exact | 160, degraded |
| VXLAN after NAT | `-i lan0 -i wan0` | 196 | 392, exact | 196, degraded |
| VXLAN in VXLAN, TCP | `-i any` | 322 | 329, exact | 322, degraded |
| NAT, queued | `-i any` | 160 | 215, degraded | 160, degraded |
| a bridge, queued | `-i lan0 -i wan0` | 164 | 221, degraded | 164, degraded |
| an encrypted tunnel, queued | `-i any` | 160 | 240, degraded | 160, degraded |

**Cause.** Each rule undid one change, and only within a second. Later than that, only an unchanged copy was known.

**Fix.** `changed_copies.cc` is one last check of what would count: no such packet may have the same innermost packet as an earlier one, if a router, a bridge or a tunnel's end can lie between them.
It compares what translation and offload leave alone, and one address. It only ever adds doubt, so it cannot make an `exact` result wrong.
A packet whose inside is encrypted or cut off has nothing to compare. But a queue that drains does not pause, so once such a packet has left in doubt, its flow stays in doubt until it pauses for a second, or nothing has entered its tunnel for a minute.

**What failed.** The doubt first stopped at the end of each second, as the next second's packets were marked before they were decided.
Two groups' addresses counted as one shared host. A flood from many addresses may repeat its TCP numbers, so a translated copy is left to the older rules for the first second.

**Cost.** With [the search for lengths](sealed-tunnels.md), indexing a capture of several senders takes 5 to 65% more CPU and 30 to 40 MB more memory (eight captures of 300,000 packets, one run each).
Memory grows with the capture: a tester's 2,000,000 packets from two senders took 22.9 s and 617 MB, for 15.9 s and 295 MB before.
Without directions, a retransmission that comes by another uplink with a TTL one lower is in doubt for a minute, and not for a second.

**Open.** Of the 204 captures, 32 were wrong and `exact`, and 35 more were degraded with a count that is too high. Two are still `exact` and wrong, as [nothing in them shows a tunnel](sealed-tunnels.md).

**Two more had too high a count,** both without directions. Those captures are lost, so the mends are tested with made-up frames.

- In VXLAN in VXLAN, the middle packet's later fragments counted again, as only a frame's own fragments followed their first. Now a fragment at any depth does (`AllFragmentsBetweenTwoTunnelsAreCopies`).
- What an encrypted tunnel's queue still held a second after the last inner packet counted again, even in `exact` windows. Its flow is now followed, as with directions (`AnUnreadablePacketMayWaitInAQueueWithoutDirections`).
  At first that left out both sides wherever the inner packets were in doubt, so there the outer ones count (`OneSideOfWhatComesOutOfATunnelCountsWithoutDirections`, `OneSideOfATunnelCountsWhenItsQueueHasDrained`).
  It costs another steady UDP flow beside such a tunnel what it costs with directions.

**Two bugs in this fix** were found by the next `r-inputs` tester. Both left real packets out of degraded windows.

| it showed | cause | mend | test |
|---|---|---|---|
| a host's own call was lost until it paused | a flow that was doubted once stayed in doubt, with no limit | the doubt ends a minute after the last packet that may have entered the tunnel | `OneArrivalKeepsASteadyFlowInDoubtForAMinute`, `AQueuedFlowStaysInDoubtWhileItsTunnelIsFed` |
| a reflection flood by two routers degraded 39 of 40 windows, and 12 before | equal answers whose identifications were equal by chance looked like a queued, translated copy | none: it is open, as told below | `KnownBugAReflectionFloodByTwoRoutersIsTakenForCopies` |

The first mend still costs such a call a minute. Counting arrivals cannot shorten that: any of the flow's packets in that minute may be the one that holds the arrival.
A plain limit of a minute would have been wrong for an overloaded tunnel, which gives no new sign while its queue is full.
The second bug's old test had only two answers, and wanted both to count. Byte for byte they are also a datagram that a router translated and held, so they stay in doubt, and the new test has a flood.

**Two bugs in those mends** were found by `r-captures`, an independent model.

- For the flood, it took four late translated copies in a row to show any. A NAT with a queue of 1.5 s, whose every fourth packet was its own, then gave `exact` 700 for 400 (`late_nat_exact_double.py`).
  The rule also gained little: a flood of 500 packets a second still degraded 11 to 20 of 20 windows, and one of 100 a second 5 for 18. It is undone
  (`LateTranslatedCopiesAreInDoubtAmongEqualPacketsThatAreNone`), so the flood is open again. Weighing a lane's share of such packets against chance was not tried.
- Without directions, one chance match between a call and an unrelated raw-IP link started a queue, and any packet of that link kept it fed. Three captures were degraded to their end,
  and 11 to 37% of their packets counted (`chance_queue_forever.py`). Now no more comes out of such a queue than went in, with twice the room for fragments and merged packets.
  They have 52 to 56 of 60 windows `exact`, and 97 to 99% count (`AQueueThatShowsByChanceHoldsNoMoreThanWentIn`, `AQueueWithoutDirectionsHoldsAllThatWentIn`).
  The first version counted only from the sign on. An overloaded tunnel shows late, and its last 13 windows were `exact` and wrong again (`AQueueWithoutDirectionsHoldsWhatWentInBeforeItShowed`).
  Asking for several matches would not do, as one sign marks every packet within a second. The cost: if most of a queue was filled unseen, before the capture or from an interface that is not captured,
  its flow is let go early, and what it still holds counts twice, as it did before queues were followed without directions. A flow that is slower than twice the other link still stays in doubt.

**Tests.** `CaptureIndexTest.APacketMayBeTranslatedAndWrappedAtOnce`, `AChangedCopyMayWaitInAQueueForSeconds`, `ACopyInFragmentsMayWaitInAQueueForSeconds` and `AnUnreadablePacketMayWaitInAQueueWhileItsFlowDoesNotPause`.
