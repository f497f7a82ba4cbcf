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

A newcomer that cannot be admitted whole is *late* ([the rule](../../docs/internals/planner.md#a-full-cluster)). It has tables of its own, must fit without a deeper cut,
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

**Fix.** A plan leaves a [margin](../../docs/internals/planner.md#what-a-running-query-keeps) free, and no arrival cuts what a query keeps. A trained first plan's queries keep all.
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

## What was left after it

**`twins` is not steady, even without newcomers.** Which of the flooded distinct counts gets a surge's last tuples is luck. Over three unpaced replays with no newcomers,
`many_source_ddos_87` named 24, 33 and 56 rows, and the check allows a factor of two. A trace shows why: it takes 2,000 to 3,700 tuples when it is served. Once throttled, its price
includes a guess of what it lacked, rises to 5,000 to 10,000, and is then over the bound for light results, so it stays throttled. `many_source_ddos_55` gets a
fraction of what it needs, and names 14 to 40 rows. We did not change that scheduling.

Newcomers may still cost a little. In all four runs since the late runs' changes, the three network-wide SYN queries lost 6 to 16 more exact results beside newcomers than they gained.
With no newcomers that figure was 7, but that is one run. Whole newcomers take 1% of a surge's tuples, and those queries are on the edge.

Queries that were added later still lose lent room to newer ones, and whole queries share a surge's tuples whichever came first. A running query can grow further
alone than beside newcomers, by the room that they hold.

## Third attempt: the running queries starved each other

An unpaced replay of `twins.toml` takes 15 s and varies like the real thing. We ran six to nine for each build, with the surge moved to window 6,
and gave every ordered pair to `twin.check`. With ten times the budget, `many_source_ddos_87` takes 1,800 tuples for its 8 rows, and `_55` 18,000 for its 40.

**Causes.**

1. **A sample that was cut off counted as one that had failed.** A round's limits may be 16 times its grant, as most questions get silence. Samples do not,
   so the switches cut them off. The run then took a denser sample, and after three asked for every spill: 9,000 to 14,000 tuples. That became the query's price.
2. **Grants were smaller than one sample.** `_55` ran in up to 15 parts, each of which got 80 to 130 tuples at a time. A sample is 450.
3. **Nothing was due to a dear result.** Runs that could finish held the room. Those that could not had to leave a reserve besides, so later and smaller rounds
   passed them, for a whole window.
4. **Guesses kept a price high.** Parts that never ran kept their guessed prices, so a query of 800 tuples could wait among the dear ones for six windows.

**Fix.** Samples count as tuples that will come, so they are not overbooked, and a round waits for a grant that covers one. Each whole result has a
[fair part](../../docs/internals/architecture.md#the-budget), right after the light results. A round that does not fit holds its room. A result that has had under half of its fair part is priced
as the dearest of the light ones.

| build, each on top of the last | pairs that fail | `_87`: degraded of 12 | `_55`: rows of 480 | `syn_flood_11`: thousands of rows, of 9.6 |
|---|---|---|---|---|
| before | 15 of 56 | 2 to 12 | 17 to 42 | 8.6 to 9.2 |
| known spills are not overbooked | 13 of 56 | 0 to 12 | 22 to 46 | 8.0 to 9.5 |
| nor are samples | 0 of 56 | up to 2 | **1 to 6**, too few to be compared | 9.1 to 9.4 |
| a grant covers a sample | 1 of 30 | up to 2 | 12 to 27 | 8.7 to 9.2 |
| rounds hold their room, and fruitless runs take turns | 7 of 30 | up to 2 | 23 to 76 | 8.2 to 9.4 |
| a fair part of 5 parts' size, for results that bear fruit | 5 of 30 | up to 2 | 131 to 183, and once 12 | 5.3 to 7.2 |
| of 3, for all | 0 of 30 | up to 2 | 84 to 155 | 6.3 to 7.3 |
| of 4; runs that can finish go first; distinct counts that share reads share one | 0 of 56 | up to 2 | 93 to 140 | 6.7 to 8.0 |
| only a run's least round may use the reserve | 5 of 56, on `carpet_bombing_24` | up to 2 | 94 to 156 | 7.0 to 8.2 |
| guesses alone do not keep a price high (since [undone](fair-parts.md)) | 0 of 72 | up to 2 | 85 to 142 | 7.1 to 8.0 |

**What failed.** The third row passes the check by starving `_55` in both twins, so we went on. Counting a row as worth a sample, so that `_55` bears fruit, changed nothing:
the next window reads a result's record before its parts have ended, and so the record mostly stays as it was. For that reason the fair part does not depend on it.
Pricing a locked-out result at half of its fair part put gluttons ahead of a light query, which `AQueryWhoseNeedsJumpGoesBeforeGluttons` caught.

**Tests.** `Starvation.EveryFloodedDistinctCountNamesVictimsInEveryWindow`, on the simulator: before, the lightest query named 2, 1, 4 and 1 of its 4 victims, and the dearest none in one window.
Also `Schedule.AFairPart...`, `Schedule.FruitlessRunsTakeTurns...` and `CrowdedNodes.GuessesAtItsParts...`. Of 30 mixes that we tried for the last, the rule on prices
made the query recover sooner in 7 and later in 3; the test is one of the former, and the expected failure below the worst of the latter.

**Costs.** The two network-wide SYN queries that join two counts name about an eighth fewer of a surge's victims, and are hardly ever exact in it, where they were in about a sixth of its windows.
Exact results of 1,994, before and after: `small-surge` 1,863 and 1,868, then 1,874 and 1,875; `small-hostile` 1,814 and 1,814. No full-size scenario was run.

### Every run of `twins`

Eight cores, with the machine's load at 30 to 95 on 32. The reference checked 1% of the queries, except where it says all.

| build | verdict | `_55`'s rows: alone, beside |
|---|---|---|
| before | Passed, by luck: `_87` named 21 rows alone and 86 beside, and the check looks one way. | 13, 23 |
| samples are not overbooked | Passed. | 11, 1 |
| a grant covers a sample | Passed. | 17, 9 |
| a first form of the fair part | Passed. | 109, 58 |
| a fair part of 5 | The twins agreed, but it **failed**: results were late, and one named two switches. We had overloaded its cores with replays. | 55, 52 |
| of 3 | Passed. | 124, 141 |
| of 4 | Passed twice. | 159, 138; 139, 102 |
| the least round and the reserve | Passed, with all queries checked. | 127, 132 |
| and the rule on prices | Passed twice. | 143, 165; 150, 90 |
| [less that rule](fair-parts.md), and no round holds room | **Failed** twice, on `_55`. A third run was stopped. | 23, 8; 21, 9 |
| rounds hold room again, but not what is kept: **as landed** | Passed three times. | |

With the rule on prices, `simulate --seeds 1500` passed. `run short` and `run crowded --seed 1`, with a tenth of its queries checked, passed on the build before that,
which priced a locked-out result at half as much.

## What is left

- **A third of the budget is still idle in a surge:** 38%, for 39% before. A node keeps an eighth of its share for placing parts and a sixteenth for surprises. In a window's last
  1.2 s it keeps up to a third more for the next one's light results, and a grant is booked for a round trip before its tuples count. Taking those would
  cost light results their promptness, and we did not try. `ScheduledNode.AThrottledQueryLeavesLittleOfTheBudgetIdle` failed until credits came.
- A fair part is due on each part's node. Where light results fill that node, the part gets little. If they fill all, a query that was dear and has turned light
  can stay throttled: `CrowdedNodes.KnownBugAQueryRecovers...`. We did not trace it.
- A sample that is larger than a part's usual size, as `many_source_ddos_39`'s, is still cut off. That query names next to nothing, as before: `Starvation.KnownBugASampleOfOverAQuarter...`.
  Without the cap on `Claim::least` in `Job::MakeClaim`, that test's two queries name a victim in every window on five seeds of five, and with it on none. The cap stays:
  without it, three or four such queries named more in all but left one with nothing, and sixteen named fewer.
- `carpet_bombing_24` needs 6,500 tuples instead of 800 in about one window of 30, and is then degraded in that one and often the next.
- A result that is keyed by source covers all keys in a flood's first window: `Starvation.KnownBugAResultKeyedBySource...`.
- Queries that were added later still lose lent room to newer ones. We made no attempt on that.

## Since then

By [the admission rule](../admission-rule.md), what a query keeps no longer depends on being in the first plan, and loans are taken back from the youngest first. `Newcomers.TheyTakeNoCellsFromQueriesThatWereAddedBeforeThem` passes.
