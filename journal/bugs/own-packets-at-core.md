# A router's own packets that leave by a core port were not counted

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `t-clients` tester, an independent model (`own_packets_at_core`).

**It showed** as an `exact` 0 for ten BGP packets between two routers, whose link is a core port at both. The manual said that what the host sent counts.

**Cause.** No frame at a core port counted, whichever way it went.

**A wrong turn** was to change only the manual, since a departure with no arrival may also be transit from an interface that is not captured. But that has lost some of its TTL.

**Fix.** A departure at a core port that is no copy, and has a TTL that senders start with (1, 64, 128 or 255) or is not IP, is the host's own. The replay marks it with the bit above `in_port`,
and the test for core ports reads the whole word. If it may be a copy, its window is degraded, as at any other port.

**Later,** a departure with another TTL came to degrade its window if the host has sent packets of its own from that address, as `traceroute` does with its first probe
(`AProbeFromTheHostsOwnAddressIsInDoubtAtACorePort`). It is not counted, as it may also have been translated.

**What cannot be known.** Without that sign, a probe that the host sends with a TTL of 5 is the same frame as one that it forwards from an interface that is not captured. So is a frame that it bridges from there.

**Tests.** `CaptureIndexTest.TheHostsOwnPacketsCountAtACorePort` and `CutPackets.TheSwitchsOwnPacketCountsAtACorePort`.
