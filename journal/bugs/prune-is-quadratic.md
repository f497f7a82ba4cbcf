# Pruning many queries held up small changes

**Found by.** A model that read the code (lead 17): pruning 10,000 queries held up small changes for 7.9 s.

**Verdict.** A bug. Removals are not rehearsed, so they run in the planners' turn, and each scanned all the queries three times.
With small queries, removing 2,500, 5,000 and 10,000 took 0.10, 0.36 and 1.06 s.

**Fix.** A run of removals is made in one pass. The same now take 0.01, 0.02 and 0.06 s.

**Test.** Only time shows it, so it has no test of its own. The planner's tests of removal and pruning cover the new code.
