# A stream for two receivers was taken for a doubled mirror

**Found by** an independent model tester (public).

**How it showed.** A capture with 100 RTP datagrams over IPv6 to each of two hosts was degraded, and lost 100 packets.

**Cause.** Frames with different addresses were taken for translated copies, with no sign of a router.

**Fix.** Datagrams without an identification must then differ in their hops or their port.

**Cost.** Such copies are missed if a device translates them without lowering their hops.

**Test.** `RepeatCheckTest.ADatagramForTwoReceiversIsNoTwinUnlessARouterLiesBetween`.
