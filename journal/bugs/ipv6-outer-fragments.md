# Later IPv6 fragments of an outer packet counted

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`ipv6_outer_fragments`).

**It showed** as an `exact` 200 for 100.

**Cause.** Only IPv4 fragments were known as such.

**Fix.** `sighting.cc` reads the IPv6 fragment header.

**Test.** `CaptureIndexTest.AllFragmentsOfAnOuterPacketAreCopies`.

The test first failed on the fixed code, because its helper labelled every frame as IPv4.
