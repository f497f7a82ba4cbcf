# After a long stop, deletion crawled over the stretch, and the store filled

**Found by** the independent model tester who reviewed the fix for old backups (`floor_crawls`). That fix caused it.

**How it showed.** After a stop of 30 days, results were live at once. Nothing new was deleted, so two minutes later a small store was full, and would have been for half an hour.

**Cause.** The floor rose by at most 2,000 windows a sweep, also over windows that have no key. Catching up used to be slower than that.

**Fix.** A sweep that is further behind begins at the first key.

**Test.** `JanitorTest.DeletionPassesALongStopAtOnce`.
