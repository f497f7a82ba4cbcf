# A reader of old, large results stalled each planner in turn

**Found by.** The `clients` tester, an independent model (`backlog_stalls_planners`).

**How it showed.** The reader got nothing, and a planner grew to 2.8 GB.

**Cause.** A page was 128 records of any size.

**Fix.** A page ends with the record that takes it past 1 MiB, and a scan asks for fewer records while they are large. For one large result, see large-result-blocks-planner.md.

**Test.** `SubscriptionTest.APageOfLargeResultsIsShort`.
