# A flood with varied TTLs was taken for a doubled mirror

**Found by** an independent model tester of the fixes (`varied_ttl_taken_for_mirror`).

**It showed** as degraded windows with about 24,000 of 30,000 packets.

**Cause.** Random identifications recur, and any eight such pairs whose TTL fell were taken for a router's copies.

**Fix.** Chance makes the TTL rise as often as fall. The falls must now exceed the rises by eight and by four standard deviations. The same holds before late twins count towards a twentieth of a sample.

**Tests.** `RepeatCheckTest.AFloodWithVariedHopsIsNoMirror`.
