# Lower limits silently dropped a version that was to end

**Who found it.** The independent model tester `disks`.

**How it showed.** A query had an edit pending, or a scheduled removal, when the `[switch]` limits were lowered. Its running version gave no more results, while `query ls` said `whole` and `status` exited with 0.

**Cause.** `SetAside` listed a version that no longer fitted as failed only if it had no last window. It erased the others. Upgrades took the same path.

**Fix.** Every such version that still owes a result is listed as failed, with its last window. The entry goes once that window has passed, or sooner if a request replaces or removes the version. It is never admitted again, as it would replace its successor.

**Cost.** The catalog's failed entries have a new JSON field. A leader of 0.8.0 drops the field, and then keeps the entry until the query is added again.

**Not done.** Those windows still have no results, like any failed query's. Such a version still gets only the room that the standing queries leave. Ranking it by its query's age would fail a newer query for good, to save a few windows.

**Test.** `ReplanTriggerTest.AVersionThatLoweredLimitsCannotHoldIsFailedUntilItWouldHaveEnded`.
