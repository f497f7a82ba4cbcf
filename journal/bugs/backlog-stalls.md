# After an outage of the store, the backlog of many queries stalled

**Found by** a run with 1,000 switches, where results were late for two minutes after a 5-minute outage. The fixer then measured what one machine can show.

**The run.** 2,000 light queries, two switches, four stream nodes, three planners and three etcd members, all on three cores. All of etcd is killed, and started again.
Each row is one run, on a busy machine.

| outage | build | afterwards |
|---|---|---|
| 60 s | before | 3,800 of 40,000 held results came in 36 s, and then none until the run ended 25 s later |
| 60 s | with 1 and 2 | about 230 results a second, a third of what was due |
| 60 s | with 1 to 3 | all results were there after 17 s |
| 300 s | with 1 to 3 | about 1,200 a second for 30 s, and then 500; still behind after 130 s |
| 300 s | with 1 to 4 | not measured |

**Causes and fixes.**
1. Every step of a node looked at each open result of each query that it watched. Steps grew so long that replies from the store waited behind them. A backlog is now passed in strides.
2. While an owner committed its backlog, its later results looked stuck, so all three successors ran them too. They now wait as long as they do for the oldest, unless the owner fails.
3. Every step also checked each held result against the plans. It now checks each query's oldest and latest, and every result as it is sent.
4. Nodes read cursors seldom for only ten windows after an outage. Then each read all of its overdue ones every 0.4 s, which explains the fall after 30 s.
   They now go on for as many windows as they are behind, up to 100.

1 and 2 were not measured apart. Handing over only the newly late results, and longer strides, gained nothing in the 300 s run, and were taken back.

**Cost.** While a backlog lasts, a successor learns later that a query is stuck at an owner that still answers.

**What was left.** Each held result was a key, and etcd took at most 3,000 a second here. So 2,000 queries needed a minute for a 5-minute outage. [Bundles](../bundles.md) mended that.

**Tests.** `PendingResultsTest.SuccessorsDoNotAllRunWhatWaitsBehindAnOwnersBacklog` (2) and `CursorsAreReadSeldomForAsLongAsABacklogMayTake` (4). 1 and 3 change only CPU time, and have none.
`TheBacklogOfTwoThousandQueriesIsStoredInFiveWindows` counts the keys.
