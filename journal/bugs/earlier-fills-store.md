# The rows that `earlier` keeps filled the store for good

**Found by** the independent model tester `language` (`earlier_fills_store`).

**How it showed.** With a quota of 64 MiB, 24 queries that kept an hour of rows crowded the store, and it stayed so after they were removed. With 110, etcd reached its own limit. All results stopped, and so did `query rm`.

**Cause.** Kept rows counted against no limit, and were deleted only once the settled mark had passed their reach. A full store takes no put, so that mark stood still, and no planner could take the lead to delete anything.

**Fix.** The queries of a plan share a quarter of the quota, and a stream node cuts the stored copy of a window to its query's share. It goes on with the whole rows in memory. In a crowded store, the janitor deletes the rows of removed queries.
If the store is full all the same, as an earlier release may have left it, the leader's guard drops all kept rows.

Pricing the rows at admission was rejected. Only their worst case is known then, 120 MB for an hour, so the default quota would have admitted 17 such queries however few rows they had.

**Cost.** A query that is past its share is degraded for one reach after it changes nodes, and its owner encodes each window several times.

**Tests.** `LongWindowsTest.KeptRowsTakeAQuarterOfTheQuotaAtMostAndCostASmallQueryNothing`, `JanitorTest.ACrowdedStoreGetsBackTheRowsThatARemovedQueryKept` and `FullStoreTest.ItDropsTheRowsForEarlierWithoutAnyPlanner`.
