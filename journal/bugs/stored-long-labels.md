# Long labels that the last release stored exhausted the planners' memory

**Found by** an independent model reviewer.

**How it showed.** The last release stored 20 queries of about 1,000 rows, each with 16 labels of 1,024 control characters. After an upgrade, both planners died at a limit of 2 GiB. With labels of one byte, neither did.

**Cause.** The limit of 2 KiB covers only new queries. `DescribeAlert` copies the labels into every event, `Log::Decode` expands them again, and `Feed::Take` decodes all new records before it trims them. This is from reading the code, and not from a profile. The first guess was the metrics, but they hold only `customer` and `severity`, once for each query.

**Fix.** In memory, an event has a number in place of labels over 2 KiB, and its record holds them once (`LongLabels`). The alerter, the feeds, the ledger and the archive all work on that form. A subscription puts the labels back for one page of 1 MiB at a time, and a page of `history` can now end inside a window, at 16 MiB. The store's bytes and the events that clients get are as before.

| option | why not |
|---|---|
| Count labels in a query's 200 kB | It takes alerts from stored queries that work today, and does not bound the events of open alerts. |
| Cut the labels | Receivers and tokens depend on them. |

**Cost.** At protocol level 2, a block of such events has a new form in the archive. Before that, the archiver expands one record at a time, and so does the alerter when one record has two sets of labels. A planner of the last release refuses a `next` that points inside a window.

**On real processes.** The last release stored the 20 queries, and the cluster was stopped and started with the new one. Before the fix, both planners died at 2 GiB. After it, the peak was 404 MB in 40 s, with four pages of `history` read.

**Tests.** `AlertRulesTest.EventsHoldAStoredQuerysLongLabelsOnce`, which was expected to fail before, the next one, and `LongLabelsTest`.
