# VXLAN on another port lost its PPPoE and old QinQ frames

**Found by** an independent model tester (outside).

**How it showed.** Half of 1,000 SYNs were missing from an `exact` result.

**Cause.** Off the usual ports, VXLAN was told by six inner EtherTypes, even when `tunnel` named it.

**Fix.** If it is named, its fixed header is enough.

**Cost.** Another datagram that begins with that header is then an unreadable frame.

**Test.** `TunnelTally.NamedVxlanHoldsAnyFrameOnAnyPort`.
