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

## First fix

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
All running queries kept 96% and 95% of their rows. The two passes may have been luck. One pass was narrow, with 31 fewer exact results of about 39 allowed; the other had 20 more. Which heavy query gets a surge's last tuples also varies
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

**A wrong guess:** that the higher floors for the first plan were free. They also stopped running queries from growing, so the replanner lowers them
when a lasting change needs the room.

## Second attempt: the cause

We ran the twins' traffic and newcomers through `TestCluster`, which is deterministic and takes 35 s, and compared every tap of every plan.

| | alone | beside newcomers | after the fix |
|---|---|---|---|
| the plan's cut | 5 | 10 | 12, for the newcomers only |
| `carpet_bombing_24` as the surge begins: cells, cache slots | 256, 416 | 104, 288 | 256, 416 |
| its tuples in the surge | 13,767 | 21,205 | 13,913 |

1. **A plan spent all registers, so each whole newcomer cut everyone.** The cache did shrink. Worse, a query that grew later got its growth at the
   deepened cut. Owners and pins hardly differed.
2. **Late queries cost the others 6% of a surge's tuples, though they got none** (two real runs). We infer that their parts took offers, grants and messages
   on every node, as the gap closed to about 2% once they stayed on their owners.
3. **Late runs took 9,000 tuples in a surge's first window,** before the others' first answers had shown it. Now only whole newcomers' 1,200 are left.

**Fix.** A plan leaves a [margin](../docs/planner.md#what-a-running-query-keeps) free, and no arrival cuts what a query keeps. A trained first plan's queries keep all.
A query grows at its own share, not at the plan's cut, and 1/32 of the registers is kept for that. Late runs begin 0.4 s after the close, and stay on their owner while it is short of tuples.

**Tests.** `Newcomers.TheyTakeNoCellsFromRunningQueries`, `PlannerTest.ARunningQueryGrowsAsMuchBeside...`, and two `StreamNodeTest.ALateQuery...`.

**What failed on the way.** With small newcomers last in line for the margin, they crept into it, and the running queries could not grow at all.
When the first plan's floors were lowered whenever growth did not fit, newcomers caused that too. It is now judged as if the first plan were alone.

**Not built.** Scheduling whole queries by age: under churn, a hopeless old query would starve every newer one in a surge. Lending nothing: the first few
queries added to an empty cluster would take all the registers.

**Costs.**

- A first plan is one step of cut deeper where it left under a sixteenth free: `kestrel-ops` 11 for 10, `small-ops` 13 for 12. Kestrel's 500 stay at 9, and `small-storm` at 5.
- Fewer greedy queries are whole in `twins`: 2 for 7.
- On the planner alone, all 400 additions and replacements of 600 windows' churn are whole in `kestrel-storm`, `kestrel-ops` and `small-storm`, as before.
  Added ten at a time, 493 of the 500 are whole, 4 coarse and 3 refused; it was 494, 1 and 5.
- A late query's result comes at least 0.4 s after the close.

## Every run of `twins` in the second attempt

Eight cores, with the machine's load at 55 to 85 on 32. The reference checked 1% of the queries or was left out.

| build | verdict | `many_source_ddos_55`'s rows: alone, beside |
|---|---|---|
| before | Passed, though `carpet_bombing_8` lost 15 results. | 31, 16 |
| the margin | Passed twice. A third did not start, as the harness was newer than the build. | 27, 20 in the first |
| and the late runs' changes | Passed, passed, **failed** on that query. | 28, 15; 16, 22; 36, 14 |
| the same, **with no newcomers in either twin** | **Failed:** `many_source_ddos_87` named 22 of 75 rows. | 32, 18 |
| as landed | **Failed:** `many_source_ddos_87` was degraded 7 times, and never in the twin. | 19, 27 |

`run crowded --seed 1`, with a tenth of the queries checked against the reference, passed, and so did `simulate --seeds 1500`.

## What is left

**`twins` is not steady, even without newcomers.** Which of the flooded distinct counts gets a surge's last tuples is luck. Over three unpaced replays with no newcomers,
`many_source_ddos_87` named 24, 33 and 56 rows, and the check allows a factor of two. A trace shows why: it takes 2,000 to 3,700 tuples when it is served. Once throttled, its price
includes a guess of what it lacked, rises to 5,000 to 10,000, and is then over the bound for light results, so it stays throttled. `many_source_ddos_55` gets a
fraction of what it needs, and names 14 to 40 rows. We did not change that scheduling.

Newcomers may still cost a little. In all four runs since the late runs' changes, the three network-wide SYN queries lost 6 to 16 more exact results beside newcomers than they gained.
With no newcomers that figure was 7, but that is one run. Whole newcomers take 1% of a surge's tuples, and those queries are on the edge.

Queries that were added later still lose lent room to newer ones, and whole queries share a surge's tuples whichever came first. A running query can grow further
alone than beside newcomers, by the room that they hold.
