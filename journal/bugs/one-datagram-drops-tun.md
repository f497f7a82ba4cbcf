# One UDP packet dropped a headerless interface's packets

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`one_datagram_drops_tun`).

**It showed** as a degraded 4 of 100, where 0.5.0 was exact.

**Cause.** Any UDP packet was taken to hold every packet within a second at such an interface.

**Fix.** `sealed_links.cc` takes an interface for a tunnel's only if a third of its packets each have an outer packet of their own, of a fitting length. Much UDP of fitting lengths still degrades it.

**Test.** `CaptureIndexTest.ADatagramElsewhereMakesNoTunnelOfAHeaderlessInterface`.
