# `site_matrix` was throttled in a calm cluster

**Who found it.** The comparison of [two releases](../published-runs.md) on `small-ops`.

**How it showed.** The query was exact in 0, 6 and 11 of 18 windows, where it had been in nearly all.

**Cause.** Its table has about 210 keys, each with thousands of packets at a switch. A pin for each was only wanted, and the plan's cut had reached 16, at which nothing is lent.
So the keys shared 229 cells, and fetching their spills cost more tuples than a node has.

**Fix.** A table that is read whole, and has at most 1,024 keys with 256 packets each on average, needs a pin for each. On seed 971 the query is exact in 12 of 12 windows, for 1 before.
All queries together have 1,257 exact results of 1,364, for 1,248.

**Test.** `PlannerTest.ATableOfFewBusyKeysNeedsAPinForEach`.
