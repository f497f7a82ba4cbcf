# While alerts lagged, no result was deleted

**Found by** a model that read the code.

**How it showed.** In a unit test with a damaged alert cursor, results grew past their cap. At the quota, all results would have waited.

**Cause.** The janitor kept every result that alerts had not seen.

**Fix.** Alerts hold results past the retention, but not past the cap. They then go on from the oldest that is kept, and open alerts stay open.
A replay still waits for its alerts.

**Cost.** The skipped windows raise no alert, and the log says so. Their events would have been deleted by the next sweep.

**Test.** `JanitorTest.AlertsThatLagDoNotFillTheStoreAndGoOnFromWhatIsKept`.
