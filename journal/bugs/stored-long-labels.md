# Long labels that the last release stored still exhaust the planners' memory

**Found by** an independent model reviewer. It is open.

**How it showed.** The last release stored 20 queries of about 1,000 rows, each with 16 labels of 1,024 control characters. After an upgrade, both planners died at a limit of 2 GiB. With labels of one byte, neither did.

**Cause.** The limit of 2 KiB covers only new queries. `DescribeAlert` copies the labels into every event, `Log::Decode` expands them again, and `Feed::Take` decodes all new records before it trims them. This is from reading the code, and not from a profile. The first guess was the metrics, but they hold only `customer` and `severity`, once for each query.

**Left open.** No fix was tried, for lack of time. Counting labels in a query's 200 kB would take alerts from stored queries that work today, and would not bound the events of alerts that are already open. A whole fix keeps the labels once in a `Record`, and expands one event at a time. That changes the readers of `Record::lines` in the API, the outputs and the archive.

**Test.** `AlertRulesTest.KnownBugEventsHoldAStoredQuerysLongLabelsOnce` is expected to fail. It shows the growth of one record, and starts no planner.
