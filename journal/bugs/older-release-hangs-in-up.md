# An older release hung in `up`

**Found by** the independent model tester that listed the known bugs.

**How it showed.** On a store whose protocol level had risen, `up` waited for minutes, and only the nodes' logs said why.

**Cause.** The level was checked once a plan had been decoded, which an older release may be unable to do.

**Fix.** Commands check the level in the catalog, which is JSON that any release reads. `up` exits with 2 once the store answers, and `status` puts the reason first. Releases of level 1 are unchanged.

**Test.** `StatusTest.test_an_older_release_says_that_it_cannot_run_the_cluster`.
