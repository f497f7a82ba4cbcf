# At a tunnel's end, the outer and the inner packet both count

**Found by** the `t-clients` tester, an independent model (`tunnel_end_counted_twice`).

**It showed** on a real VXLAN end, captured with `dumpcap -i any -f inbound`: 400 frames came in, 100 of them in the tunnel, and `count()` was 500 and `exact`.

**Cause.** Linux shows the outer packet at the physical interface and the inner one at the tunnel's. Only outermost headers are compared.

**Not changed.** The two have different addresses, ports and lengths, so no key counts a packet twice, and the counts are Wireshark's. Only a total over
both is higher than the number of frames on the wire. To leave out the inner packet would silently empty every query about the hosts inside. To doubt it would do the same with a mark,
for every host of a container network. And with WireGuard or IPsec no byte of the two can be matched, so the rule would depend on the kind of tunnel.
The manual now says that they are two packets, and how to count only one. The tester's script still exits with 1, and the README lists it.

**Test.** `CaptureIndexTest.KnownBugATunnelsEndCountsTheOuterAndTheInnerPacket`.
