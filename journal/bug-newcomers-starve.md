# New queries starved running ones in a surge

**Found by** the independent check of 0.5.0, with `python3 -m faults twins`.

**How it showed.** Beside greedy newcomers, `carpet_bombing_24` lost 7 of its 12 windows in the surge, and `many_source_ddos` queries named a third
of the rows that they named in the twin, or none.

## Causes

1. **Every newcomer could cut the others' tables,** even one that was admitted coarse. The running queries kept a third of their spare room.
2. **Newcomers took tuples from the surge.** Small coarse forms and fallbacks were reserved, up to 70% of the budget, and went first. Runs that came
   last still held room, and counted in their node's load.
3. **A run could get no round at all.** On a node whose light results had booked everything, `many_source_ddos_55` took 0 tuples in seven windows running.

**The flooded networks had probably not lost their pins.** In a traced run the query asked for 40 to 50 pins, in a table that had over 1,000 at first. What rose was the
pairs that one switch counted for its distinct count: 5,000 to 11,000 in the throttled windows, against 500 in the twin, with as many entries in use.
Only repeats that get through the cache do that. We infer that the smaller cache let a few flooded hosts evict each other. We did not look into the cache itself.

## Fix

A newcomer that cannot be admitted whole is *late* ([the rule](../docs/planner.md#a-full-cluster)). It has tables of its own, must fit without a deeper cut,
gets unclaimed spills, and is scheduled in a second pass over what the others would leave. The first plan's queries give up one step of cut at most.
A run that has not begun always gets a first round.

## Every run of `twins`

Eight cores of a busy machine. Most had the reference check only 1% of the queries, which has no bearing on the comparison.

| build | greedy: whole, coarse | verdict |
|---|---|---|
| before | 9, 98 | **Failed:** `carpet_bombing_24` degraded 7 times. |
| before, traced | | Read before its end: `many_source_ddos_55` had 0 of 22 rows. A third run was stopped. |
| late queries have own tables and a handicap | 9, over 100 | **Failed** on 4 counts. Whole newcomers had cut the tables, and late runs held room. |
| a second pass for them; the first plan keeps more | 9, 35 | **Failed.** Coarse forms were promoted in mid-surge, and took up to 26,000 tuples a window. |
| no promotion then; every coarse newcomer is late; a first round for all | 11, 56 | Passed. |
| late queries leave an eighth of each stage | 11, 0 | The twins agreed, but **failed** as `unchecked`: none was coarse. |
| an eighth of the tables and units | 11, 2 | Passed. |

The table counts verdicts roughly, as some runs' counts include retried requests. **The landed build, which leaves a sixteenth of the tables, lies between the two
that passed, and failed both of its runs** as `starved`, on eight cores beside other tests. `carpet_bombing_24` was degraded 6 and 10 times, and `many_source_ddos_55` named 5 of 22 and 6 of 21 rows.
All running queries kept 96% and 95% of their rows. So the bug is open, and the two passes may have been luck. One pass was narrow, with 31 fewer exact results of about 39 allowed; the other had 20 more. Which heavy query gets a surge's last tuples also varies
from run to run without newcomers: in the twin, `many_source_ddos_87` named 75 rows in one run and 96 in another. `twins` is not in CI.

On the landed code `run crowded --seed 1` passed, and so did `simulate --seeds 1500`.

## Tests

`Newcomers.ThoseThatComeToAFullClusterTakeNoRoomFromRunningQueries`, `Schedule.ALateRunGetsOnly...`, `Schedule.ARunAsksOnceEvenIf...` and
`DivideSpills.ALateClaimGetsOnlyWhatIsUnclaimed`.

## Costs

- Fewer queries are admitted to a full cluster: in `twins`, under half as many coarse ones. A late query may name nothing for as long as a surge lasts.
- Small newcomers are whole up to 30% of the budget, not 70%. After a first plan that reserves more, every newcomer is late. `kestrel-1000` was not run.
- Plans have a new field, so a planner rebuilds them after the upgrade.
- On the planner alone, at full size, `kestrel-storm` and `kestrel-ops` had all 133 additions and replacements of 200 windows' churn admitted whole.
  Added ten at a time to an empty cluster, 494 of Kestrel's 500 are whole, 1 coarse and 5 refused; 496 were whole before.
- Exact results of 1,994, before and after, one unpaced run each: `small-storm` 1,994 and 1,994; `small-surge` 1,873 and 1,872; `small-hostile` 1,813 and 1,817.

## What is left

Newcomers that are admitted whole still take up to a third of a running query's spare cells, and share the surge's tuples. A plan spends all
registers on spare room, so without that step a nearly idle cluster would refuse queries. `Newcomers.KnownBugTheyTakeNoCellsFromRunningQueries` shows it.

**A wrong guess:** that the higher floors for the first plan were free. They also stopped running queries from growing, so the replanner lowers them
when a lasting change needs the room.
