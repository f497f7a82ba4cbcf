# L2TP and OpenVPN on a tap counted twice

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`udp_tunnel_on_tap_or_ppp`).

**It showed** as an `exact` 200 for 100.

**Cause.** Neither PPP nor Ethernet was a tunnel's kind of interface.

**Fix.** L2TPv2 is read. OpenVPN's port makes any other interface a candidate.

**Open.** A tap's tunnel on another port looks like UDP from one network and shorter packets from another. [Its lengths](sealed-tunnels.md) now give it away, unless they are few (`KnownBugATapsTunnelOnAnUnusualPortCountsTwice`).

**Test.** `CaptureIndexTest.AnUnreadableTunnelsInterfaceMayBeATapOrAloneHaveDirections`.
