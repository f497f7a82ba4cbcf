# A store that results had filled took no write for good

**Found by** the independent model tester that listed the known bugs.

**How it showed.** At etcd's own limit, as after `store_quota_bytes` was lowered, no planner could lead, no query could be removed and no result deleted.

**Cause.** A full etcd refuses every transaction with a put. Deleting results must raise the floor in the same transaction, or readers would skip windows without a word.

**Fix.** A guard that finds its member full eight times in a row starts etcd again, with a limit 1 GiB above the file's size. The store is then merely crowded, so new results wait while the janitor deletes old ones. A guard raises the limit only once until the data has been within the quota, so the store stays bounded.

I thought of a ballast key that the guards delete, but none is large enough for a lowered quota. Turning etcd's limit off would leave nothing between an unknown leak and a full disk.

**Test.** `GuardedStoreTest.OneThatResultsHaveFilledTakesTheWritesThatFreeIt`, with one guard and with three. It replaces a test that ran no guard.
