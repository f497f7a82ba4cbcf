# At a tunnel's end, the outer and the inner packet both counted

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `t-clients` tester, an independent model (`tunnel_end_counted_twice`).

**It showed** on a real VXLAN end, captured with `dumpcap -i any -f inbound`: 400 frames came in, 100 of them in the tunnel, and `count()` was 500 and `exact`.

**Cause.** Linux shows the outer packet at the physical interface and the inner one at the tunnel's. Only outermost headers were compared. On the way out, the outer packet passed for the host's own.

**A wrong turn** was to call them two packets in the manual. The language promises each packet once, where it entered.

**Fix.** `tunnel.cc` finds the inner frame, and `tunnel_ends.cc` pairs it with the same packet outside the tunnel. If the outer packet came in, the inner one is the copy. If it went out, it is the copy itself, with all its fragments.
That is certain if the capture has directions and the bytes match. Otherwise the copy is in doubt: without directions, if the snap length left only the inner addresses or length,
or if any UDP or ESP packet passed within a second of one at a tunnel's own interface that nothing else explains.
IPsec may have no interface: `ipsec_ends.cc` doubts the packet that follows an ESP arrival on the same link, if it is a little shorter and most have such a follower, and ESP that leaves just after an arrival that did not.

On a Linux router with a VXLAN end and TCP in both directions, 217 packets came in and 3 were its own:

| `dumpcap` | before | now |
|---|---|---|
| `-i any`, with either cooked header, and with `-s 128` | 436, exact | 220, exact |
| `-i any -f inbound` | 318, exact | 217, exact |
| `-i lan0 -i wan0 -i vx0` | 436, degraded | 220, degraded |
| `-i any -s 96` | 436, exact | 220, degraded |

The kernel at hand has no GRE, IP in IP, Geneve, WireGuard or ESP, so those are tested only with made-up frames.

**Cost.** A query about the hosts inside no longer sees what came out of the tunnel, if the capture has both sides. A warning says to capture only the tunnel's interface for that.
Such a capture of an encrypted tunnel's end is degraded.

**What cannot be known.** An ESP packet and a shorter one behind it, if they are rare or the capture has no directions, are byte for byte two packets that a router passes on. To doubt them would degrade every backbone link (`KnownBugAnIpsecEndWithoutDirectionsCountsTwice`).

**What failed.** With `-s 96` the first version still counted two ARP packets twice, as it took only IP packets for cut.

**Tests.** `CaptureIndexTest.AtATunnelsEndAPacketCountsAsItCameIn`, `WhatLeavesATunnelMayBeTranslatedOrEnterAnother`, `AllFragmentsOfAnOuterPacketAreCopies`, `IpsecWithoutAnInterfaceOfItsOwnIsInDoubt` and `ATunnelsEndIsInDoubtWithoutDirectionsOrIfItCannotBeRead`.
