# A flood that ignored its victim's segment size had no row

**Found by** an independent model tester of the fixes (`small_mss_hides_flood`).

**It showed** as degraded windows without rows or suspects, for segments of 1,400 bytes to a server that had announced 1,360.

**Cause.** The fix for [merged segments](merged-segments-count-once.md) left out every segment over the announced size, which a flood need not obey.

**Fix.** Within the MTU, only a frame that could hold two full segments is left out. A shorter one is at least one packet and counts as one. Its window is still degraded.

**Still open.** A full segment that offload merged with a short one has the same bytes as such a flood's packet, so a query on lengths sees their joint length in a degraded result (`KnownBugASegmentMergedWithAShortOneCountsWithTheirJointLength`). A flood of twice the announced size is still left out (`KnownBugAFloodOfTwiceItsVictimsSegmentSizeIsLeftOut`). To mend both, a frame would have to count only for the queries that read no length.

**Tests.** `CaptureIndexTest.ASegmentOverItsReceiversSizeDegradesItsWindow`.
