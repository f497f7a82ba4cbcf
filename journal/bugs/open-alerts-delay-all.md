# Many open alerts delayed every query's alerts without limit

**Found by** an independent model tester, with 150 queries that each had 800 open alerts.

**How it showed.** An untouched query's alerts came 17, 21, 25 and 30 s after the close, and so on, while its results took a second.

**Cause.** Only results of over 100 kB went to the backlog. These had 30 kB, so the leader judged and packed all 120,000 alerts on its event loop, in the log's order, and waited for a commit after each 1,000.

**Fix.** A result also goes to the backlog if it has over 10 kB and raises alerts, or its query has over 100 open ones. The backlog's turns now pack the state on their own thread, and begin while the last batch is being committed.
An alert also stores 7 members where it stored 23. These were not measured apart.

| cores, on a busy host | seconds from the close to the untouched query's results | to its alerts |
|---|---|---|
| three, two runs | 0.4 to 1.8 | 0.5 to 3.1, and not growing |
| two, one run | 1.5 to 4.7 | 1.1 to 5.6; the last two windows' had not come when it ended |

**Test.** `AlertBacklogTest.SoDoSmallOnesWithManyAlertsToStartOrToEnd`.

## What followed

The work still followed the open alerts, and not what changed. [Any number of alerts](../any-number-of-alerts.md) goes on from there.
