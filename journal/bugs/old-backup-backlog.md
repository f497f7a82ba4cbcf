# After an old backup is restored, live results are far away

**Found by** the `operator` tester, a model.

**How it showed.** A backup of 300 queries was restored after 20 hours. Each query first got 24,000 empty results, at 2 or 3 windows a second.
A query that was added meanwhile got none.

**Cause.** Every missed window was run like a live one, with questions to switches that no longer held it. And one query's backlog stopped the listing of all.

**Changes.**
- Switches say from which window on they hold any. An earlier window gets its result without a question.
- Each query is listed by itself, and results that are on time are committed first. So a new query has results at once.
- Queries that are behind stay within 1,000 windows of the slowest, or the store could fill before anything is deleted.

The first version made up to 100 such results ahead for each query, and the nodes spent their time walking over them: 6.7 windows a second.
With eight ahead it is 18.8, on five busy cores, and etcd sets the pace.

That left 20 minutes, as each result was still a key in the store: 7.2 million here. We first read through two cures and built neither. Raising the floor
to the retention would give a reader that waited out the stop a failure in place of its results, and leave a minute to catch up. One record for a stretch seemed to break
what readers rest on: that a pass visits keys in order, and that a position is a key.

**Fix.** That second fear was wrong. A record of events has many lines already, and a position counts them.
- A node that finds over 32 dropped windows with the same plan, members and drains makes the last one's result, and stores it with the number of repeats.
  It stops before any window whose result it holds or is computing.
- The key is the last window's, so floors, scans and plan guards work unchanged. A subscription expands it a page at a time.
- A position also keeps the reader's `from`, which may lie inside a stretch. Look-ups find a stretch in a small index, `repeats/`.
- The alerter judges only the last window. An event for an earlier one would land behind its settled mark.

After a stop of 20 hours, 300 queries are now current 1.4 s after every node is up (one run). The script's watcher got all 24,000 results.

**Cost.** A new value format, and event ids may have one more number. A reader of all queries gets one query's stretch after another, and live results only after them.
A stretch is deleted as a whole, with its last window. An alert that would start or end inside one does so at its end.

**Tests.** `PendingResultsTest.HoursThatNoSwitchHoldsTakeFewTransactions` (639 before), `NoResultIsRepeatedAcrossAChange`, `WindowsThatNoSwitchHoldsCostNoQuestions`,
`SubscriptionTest.ARepeatedResultComesOnceForEachWindowThatIsAskedFor` and `AlerterTest.AnAlertOutlastsTheWindowsOfARepeatedResult`.
