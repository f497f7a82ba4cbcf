# Late queries keep an earlier query from growing

**Found by** the independent model tester `t-record`, on separate processes and with no fault.

**How it showed.** A cluster ran 31 queries of a first plan. Of 100 newcomers, 82 were admitted coarse and 18 refused. Then came a SYN surge of 50 times the traffic.
Alone, one of the 31 grew from 1,024 cells to 18,432, and was exact again after 7 to 15 windows (four runs). Beside the newcomers it stopped at 8,192, and was `throttled` in every window of the surge (five runs).

**Cause.** Late queries may fill all but 1/32 of the registers. The replanner checks every growth against the plan with their tables, and nothing shrinks those for an earlier query.

**Test.** `PlannerTest.KnownBugARunningQueryGrowsFarBeyondTheMarginBesideLateQueries` is expected to fail: the query gets 10,528 cells beside late queries, and 24,576 alone.

## An attempt, since undone

The commit "Take spare room back from late queries when an earlier one grows" halved what all late queries want of cells, pins and cache, as often as that let more of the earlier queries' revisions fit.
Late queries kept their needs, and grew again only into what the others left. It passed the test above, `planning_test`, `planner_test` and `sim_test`.
We landed it after one pass of the tester's script, and undid it when the next two runs failed.

These are all runs of that script, on two shared cores, the second and third beside unit tests. A first try did not start, as there was no etcd beside our copy of the program.

| build | cells | verdict |
|---|---|---|
| late queries shrink, needs too, but keep eight pins | 12,288 | **Failed:** exact in 6 of the surge's 32 windows, and in none of the last 5. The plan's cut had deepened. |
| their pins go to none, and their own growth is judged after the others' | 18,432 | Passed: first exact after 15 windows, then in 8 of 17. |
| and they keep their needs: **that commit** | 18,432 | Passed: exact after 20 windows. |
| the same | not noted | **Failed:** never exact in the surge. |
| the same | 14,336 | **Failed:** never exact in the surge. |
| the same, with no newcomers | not noted | Passed: first exact after 12 windows. |

- We did not trace the last two failures. A guess is that the plan's cut still deepens, as halving leaves late queries their needs and their cells for a surge.
- Making room only for growth that does not fit at a harmless cut is too little: that cut itself takes lent room from the earlier query.
- Where late queries' needs fill the switches, the commit does not help: in a variant of the test the query got 1,080 cells, for 17,280 alone. Cutting needs too mended that,
  but a whole newcomer's growth could then undo what a late query was promised on admission. Such a query should be made coarser instead.

## Since then

Late queries now give back all but a sixteenth of their needs, by [the admission rule](../admission-rule.md). The test passes, as `PlannerTest.ARunningQueryGrowsFarBeyondTheMarginBesideLateQueries`. The tester's script was not run again.
