# Thousands of cheap new queries left the older ones without any result

**Found by** an independent model tester.

**How it showed.** A cluster on two cores ran 50 counts, and admitted 4,000 more in one request. Of the older ones' next 850 results, 748 were late or never came, while the first newcomer was up to date.

**Cause.** A node began its runs in the order of their names, so the first names took all the places for late runs. Commits broke ties by name too, and put results that were on time before all late ones. A query that had once fallen behind stayed behind.

**Fix.** Runs begin, costly steps are computed and results are committed by seniority: the number of the request that admitted the query, which an edit keeps. With that alone, all 4,000 were still admitted, and all 850 results were exact and on time.
Admission now also [prices CPU time](../cpu-prices.md).

**Cost.** After an outage of the store, an older query's backlog is committed before a newer one's fresh result.

**Tests.** `BacklogTest.TheOldestQueryCatchesUpFirstWhateverItsName` and `WorkQueueTest.AnEditLeavesACostlyQueryItsPlace`.
