# A crowded store refused a `--prune` that only removed

**Found by** an independent model tester, from reading. It was reproduced on virtual time, and not on separate processes.

**How it showed.** Near its quota, the store answered 503 to `query apply --prune`, though removing queries is one cure.

**Cause.** Any request with a query's text counted as adding one, and a prune always names the queries that stay.

**Fix.** A standing query that the plan already has, with the same steps and labels, does not count.

**Test.** `RevisionTest.ACrowdedStoreTakesAPruneThatOnlyRemoves`.
