# A full store could not free its last deletion

**Found by** the work on [etcd's known faults](../etcd-known-faults.md), which accepted it as a cost.

**How it showed.** A store at etcd's limit stayed there although its data had been deleted.

**Cause.** No compaction may take the newest revision, and a full store takes no put that would make a newer one.

**Fix.** While defragmenting leaves the store full, the leader's guard deletes a key that is written again by itself: first `crowded`, and last the planners' leader key. Each makes a revision. Two are enough, as only the guard's own deletion of kept rows comes between them.

**Tests.** `FullStoreTest.ItsVeryLastDeletionFreesIt`. Its first version passed without the fix, as the `crowded` key refused the results that were to fill the store.
`KnownBugItFreesItselfOfResults` shows what is left: deleting results takes a put, so a store that they alone have filled needs a higher quota.

**Since then.** A store that results have filled [now frees itself](results-fill-store.md).
