# Noticed transit mutes a flood that is spread over switches

**Found by** an independent model tester (taps). It is open.

**How it showed.** Beside unrelated transit, 1,200 packets entered at each of two switches, and the threshold was 1,500. The result was degraded, but had no row or suspect, and raised no alert. 0.8.0 raised a suspected one.

**Cause.** To end [false suspects](transit-mutes-alerts.md), a key has the higher of the later switch's count and the others' sum. The counts cannot show whether 1,200 at each are the same packets.

**A possible fix.** Count the forgotten port apart from its switch's others, whose packets can then be added.

**Test.** None, as the counts are those of `RecountingTest.CopiesTakeNoKeyOverItsThreshold`. If no time is left to ask again, even a key far over its threshold is no suspect (`KnownBugWithNoTimeToAskAgainAKeyOverItsThresholdIsASuspect`).
