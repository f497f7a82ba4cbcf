# Late queries kept an earlier query from growing

**Found by** the independent model tester `t-record`, on separate processes and with no fault.

**How it showed.** A cluster ran 31 queries of a first plan. Of 100 newcomers, 82 were admitted coarse and 18 refused. Then came a SYN surge of 50 times the traffic.
Alone, one of the 31 grew from 1,024 cells to 18,432, and was exact again after 7 to 15 windows (four runs). Beside the newcomers it stopped at 8,192, and was `throttled` in every window of the surge (five runs).

**Cause.** Late queries may fill all but 1/32 of the registers. The replanner checked every growth against the plan with their tables, and nothing shrank those for an earlier query.

**Fix.** Before it applies earlier queries' revisions, the replanner halves what all late queries want of cells, pins and cache, as often as that lets more of those revisions fit, or fit without a deeper cut.
Late queries keep their needs. They grow again only into the room that is left once the earlier ones have grown. Admission and the plan's format are unchanged.

**Test.** `LateQueriesTest.ARunningQueryGrowsIntoTheirSpareRoom`. Before, the query got 10,528 cells beside late queries, and 24,576 alone.

## Every run of the tester's script

On two shared cores, the last two beside unit tests. A first try did not start, as there was no etcd beside our copy of the program.

| build | cells | verdict |
|---|---|---|
| late queries shrink, needs too, but keep eight pins | 12,288 | **Failed:** exact in 6 of the surge's 32 windows, and in none of the last 5. The plan's cut had deepened. |
| their pins go to none, and their own growth is judged after the others' | 18,432 | Passed: first exact after 15 windows, then in 8 of 17. |
| and they keep their needs: **as landed** | 18,432 | Passed: exact from the surge's 21st window to its end. |

**What failed.** Making room only for growth that did not fit at a harmless cut left the unit test as it was: that cut itself takes lent room from the earlier query.

**Costs.** Late queries have smaller tables after others grow, so their results can be degraded sooner. Their tables may shrink and grow several times in a surge, and a replan beside them tries more layouts.

## What is left

- **Late queries' needs are never taken back.** Where those fill the switches, an earlier query still cannot grow: `LateQueriesTest.KnownBugARunningQueryGrowsIntoWhatTheyNeed` has 1,080 cells, for 17,280 alone.
  Our first two builds cut needs too. We took that out, as a whole newcomer's growth could then undo what a late query was promised on admission. The fix would be to make it coarser, and tell its user.
- The query took 15 and 20 windows to become exact, for 7 to 15 in the tester's runs without newcomers. We did not trace that, and ran no control on our cores.
