# After an old backup is restored, live results are far away (partly mended)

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

**Still open.** That is 20 minutes in place of hours, but not seconds. Each result is still a key in the store: 7.2 million here. The cure is one record for a stretch
of empty windows, which every reader would have to expand, or leaving out windows past the retention, which gives up one result for each window.

We read through both cures again, and built neither.
- A record for a stretch breaks what the readers rest on: that a pass visits the keys in window order, and that a position is a key. Scans, `from`, look-ups, the floor and
  the alerter would all change, and a planner of the release before would pass over such records in silence. Each planner would still parse every expanded result.
- Raising the floor to the retention is small, and leaves at most an hour to catch up, about a minute here. But a reader that waited out the stop would get a failure
  in place of its results, and clocks that leap together would delete the retained hour at once.

**Tests.** `PendingResultsTest.WindowsThatNoSwitchHoldsCostNoQuestions`, and `KnownBugHoursThatNoSwitchHoldsTakeFewTransactions`, expected to fail.
