# Tables within the limits killed the planners

**Found by** the independent model tester `stress`.

**How it showed.** Five files of 7 MB took 300 MB each in every planner and stream node.

**Cause.** Only compressed bytes were limited.

**Fix.** A request's tables, and a cluster's, may take 1 GiB of memory.

**Test.** `TablesTest.test_tables_are_limited_by_the_memory_that_they_take`. It fails on the last release.
