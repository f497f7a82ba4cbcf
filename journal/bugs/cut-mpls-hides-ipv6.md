# Cut IPv6 under MPLS vanished from exact results

**Found by** an independent model tester (outside).

**How it showed.** 1,000 SYNs from 2001:db8:8100:1:21a:… gave no row, as `exact`.

**Cause.** Only a cut IPv4 packet was recognized after the labels. The source's bytes then passed for a pseudowire's VLAN tag and link control. IPv4 with options had the same fault.

**Fix.** Bytes that may be a cut IPv6 packet to a routable address are read as that, or as unreadable if they also hold a pseudowire's IP packet. The IPv4 checksum covers options.

**Cost.** A rare pseudowire without a control word, whose MAC addresses look like such a header, degrades results.

**Test.** `ParseFrame.NoSourceAddressHidesACutPacketUnderMpls`.
