# One admission rule

## The problem

A query's room depended on how it had come. A query of the first plan kept all its spare room, and a later one a sixteenth. Late queries never gave anything back.
Reservations that had shrunk did not grow again. Five tests were expected to fail for these, and three rounds of adding shares had not mended them.
First plans and later requests also had a search each, with seven capacities of tuples between them.

`planner_bench` now plays 100 windows of a scenario's changes. That showed a fault that nobody knew of: release 0.6.0 refused 19 of 66 additions in `kestrel-1000`, and 48 of 66 in `kestrel-1000-wide`.
Their first plans left no register free, and a late query needed tables of its own.

A study of 0.6.0 found 26 queries of `kestrel-1000-wide` coarse only for lack of registers. With their own thresholds on the same small tables, 22 or 23 were exact, for 8 million tuples a window.

## The rule

[The manual](../docs/internals/planner.md#admission) states it. In the code:

- Each tap has its own cut, in place of one for the plan. `Lender` lists the steps that take loans back, late queries' first and then the youngest's, and bisects for the fewest that make room.
- A first plan is a request to an empty plan. The solver now serves only the baselines: otherwise it ran only where tuples alone were short, which is a knapsack that sorting solves about as well.
- A reservation is never scaled down. What the nodes cannot serve is noted as withheld, and each plan works that out anew.
- "Leave 16 times what you take, up to a margin" replaces both kinds of small newcomer. Queries that expire have a limit of their own, in place of a reserve.
- Late queries share tables. In a region that an earlier query reads, they change neither the sample nor the spills, and they get no pooled pins.

[Taking room back failed once](bugs/late-queries-block-growth.md). That attempt halved late queries' wants, but left them their needs, and the plan's one cut still deepened for everyone. Now late queries' needs are loans too, and no cut is common.

## Figures

Verdicts from `planner_bench`, on each scenario's own seed, as whole / coarse / refused. "After" includes the leased slots, which landed at the same time and also take registers.

| | first plan, before | after | 66 changes, before | after | in 50 requests, before | after |
|---|---|---|---|---|---|---|
| `kestrel-storm` | 500/0/0 | 500/0/0 | 66/0/0 | 66/0/0 | 493/4/3 | 436/64/0 |
| `kestrel-ops` | 512/2/0 | 512/2/0 | 66/0/0 | 66/0/0 | 486/7/21 | 429/77/8 |
| `kestrel-1000` | 1,592/408/0 | 1,695/305/0 | 14/33/19 | 54/12/0 | | |
| `kestrel-1000-wide` | 1,977/23/0 | 1,914/86/0 | 14/4/48 | 65/1/0 | | |
| `tofino2` | 500/0/0 | 500/0/0 | 66/0/0 | 66/0/0 | 469/3/28 | 389/103/8 |
| `tofino1` | 351/46/103 | 399/23/78 | 52/0/14 | 52/1/13 | 229/0/271 | 55/167/278 |

Only the two large first plans were measured after the last change, which allows 16 misses for a table. Without the slots, the wide plan was 1,956/44/0.

Exact shares of the results with rows, in percent. This is the rule alone, shortly before its last changes, with 0.6.0's scheduler: the rig, live plans, seed 601, one run each.

| | `small-storm` | `small-surge` | `small-hostile` | hosting | access | exchange | datacenter | scrubbing |
|---|---|---|---|---|---|---|---|---|
| before | 100 | 80.7 | 70.8 | 46.5 | 94.6 | 94.8 | 60.9 | 81.3 |
| after | 100 | 80.7 | 69.8 | 46.7 | 94.6 | 94.8 | 61.3 | 81.2 |

Alert rows named went from 63.1 to 65.4% in the surge, and from 39.3 to 42.7% in `small-hostile`.
**Neither scenario of 1,000 switches was run with packets,** so what keeping thresholds gains there rests on the study.

## What we tried

| choice | outcome |
|---|---|
| Every query keeps a quarter of its wants at most | A trained first plan at a cut of 2 lost cells in 21 taps to greedy newcomers. So a request that finds the switches nearly empty keeps all. |
| Requests keep more while the switches are half empty | The storm in 50 requests had 457 whole, against 472 with a bound of an eighth. Other things changed between those runs. |
| First queries leave 1/64, 1/32 or 1/16 of the registers | In the wide plan, 29, 37 and 44 were coarse, and 43, 6 and 2 changes were refused. None was once newcomers began at the running queries' cut. |
| Always cut needs evenly | The wide plan's expected tuples rose from 17 to 58 million, and 313 queries were coarse. |
| A newcomer is whole at its bare needs | The last ones filled the switches with guarantees, and a running query grew to 240 cells where it had 390 alone. A seventh way to place arrays did not help. They are late instead. |
| Measure a newcomer by how much the program grows | Taking loans back hides that, so newcomers left no margin. It is now measured against the guarantees. |
| A new version gets a new admission number | Edits used up the margin: `small-ops` had 15 coarse and 2 refused changes, against 2 and none. |
| Always count a table's units in its queries' cost | `tofino1` refused 78 for 100, but the wide plan had 57 coarse for 44. They count only where no cut of needs is enough. |
| Late queries leave a sixteenth of each stage's tables | Whole newcomers took those, and none was ever coarse. |

## Costs

- **The code grew.** The files of admission, layout and replanning went from 3,140 to about 3,360 lines, and from 68 to 64 constants. One search went, but taking room back is new. The margins of registers are still several fractions.
- **A cluster that is filled by many requests has more coarse queries,** and mostly fewer refused. Its first request keeps all that it wants, as only a first plan did before. On `tofino1`, 7 fewer are admitted that way.
- The margin makes more of the wide plan coarse. Those with a threshold keep it.
- A late query can cut an earlier one's region in two, which costs that query a window's standing bounds.
- `late` and `expires` remain, and `inherited_spills` for upgrades.

## Fault tests

400 seeds of the simulator passed. So did `run crowded --seed 1`, on four overloaded cores and with 1% of the queries checked. It refused only 6 queries, and requests took 6.4 s at the median.
One run of `twins` **failed**, on four cores where it needs eight, at a load of three a core: results were up to 15 s late and healthy switches were named, and two queries named under half of their twin's rows.
It admitted 4 greedy queries whole and 110 coarse. That run shows nothing either way.

## Which queries go without registers

In `kestrel-1000-wide`, all needs come to about 140 million bits, and the switch has 112. Of the 86 queries that were coarse, 26 were network-wide, and 64 counted a source's destinations.
Half of the 86 were exact all the same, by their spills. The guess was that scarce registers should go first to the queries that spills cannot serve.
[The trial](trials/admission-order.patch) priced the others' registers eight times as high.

The rig ran the whole scenario with live plans, for two windows from cold, with a scheduler that was still being changed. Answers were not checked.

| seed | exact, of all: before | trial | inexact in the second window, network-wide: before, trial | customers' `superspreader`: before, trial |
|---|---|---|---|---|
| 602 | 95.6% | 94.8% | 25, 18 | 35, 71 |
| 603 | 94.8% | 93.9% | 40, 36 | 47, 76 |
| 604 | 95.4% | 94.6% | 28, 19 | 58, 81 |

**The guess was wrong, and the trial was dropped.** A query without cells must fetch all its spills, so many more were throttled, and a network-wide query that gained registers often lacked tuples.
Cutting all needs evenly is no way out: a count has 1.75 cells for each threshold's worth of traffic, so with half of them the mean cell passes the threshold. Narrower cells are left to try.

## Details as built in c54366f8

### Upgrading

From 0.5.0, each query keeps its form, its room and its reservation. From an earlier release, or if the switches' limits no longer hold
them, all are planned afresh, and the planner's log says why. On full switches some may then turn coarse, or fail.

### What a running query keeps

Beyond its needs, a query's guarantee holds the spare cells, pins and cache that it was given, up to a sixteenth of what it wants.
A request that finds under an eighth of the registers in use keeps all that it is given, or a quarter of its wants on a small network or without training.
The queries of one request give up what they keep beyond a sixteenth for each other, when one has grown for good. A count that has rows also keeps the highest worth in the pool of spills.

| Of each stage's registers | is left free by |
|---|---|
| the margin: a sixteenth, or what slots want if that is more | a first request, large newcomers, and room that is lent later |
| up to a third | a request that keeps all that it wants |
| three quarters of the margin | a late newcomer that needs a new table, until running queries have grown into that. A whole one counts as large until then. |
| 1/64 | the growth of running queries |

Needs may take the room of slots, down to that sixteenth.

### A full cluster

A late query gets only what the others leave, in a surge too. The coarse queries of a request that finds the cluster empty are not late: their fallbacks are guaranteed.

| Of | it gets |
|---|---|
| tuples | What a stream node would have left if all its other runs finished. In a surge it may get nothing, and its result is `throttled`. |
| cells, pins and cache | Registers that are free, or lent to other late queries. It gives back all but a sixteenth of its needs when another query wants them. |
| spills | What no other query claims. Where it reads the same region as an earlier query, it makes do with that query's sample and spills. All late queries' fixed quotas come to at most 2% of the spills. |

### Admission

| A coarse query that lacks | has | and is exact |
|---|---|---|
| only a reservation | whole tables, and a fallback at about an eighth of the cost or less | in the windows that have tuples to spare |
| registers | small tables, a fallback, and its own threshold | in those windows too, if its spills make up for its cells |
| registers and a threshold, or more tuples than the cluster could spare | small tables | as a rule never, while its tables are small |

The queries of one request are sized together. If registers are short, their needs are cut evenly, unless that costs so many tuples that fewer could be served.
If no cut is enough, they are tried cheapest first, and a query that usually has rows counts eight times as much as one that has none.

### The budget

- If the first request reserves more than a quarter, the margin lies above what it holds.
- A whole new version of a whole query has its predecessor's admission number and reservation, and is a newcomer for what training says it needs beyond that.
  If only its labels change, it keeps its room and measurements too.
- One query may take the share of up to 32 nodes. One that cannot be divided, such as a mirror, gets one node's.
- A whole query can still be `throttled` beyond its reservation, in an attack or if the estimate was low.

## Narrower cells

The first plans of the two large scenarios show what their coarse queries lack.

| | `kestrel-1000-wide`, seed 601 | `kestrel-1000`, seed 853 |
|---|---|---|
| coarse with small tables; of those, without their own threshold | 86; 0 | 64; 60 |
| whole tables, but no full reservation | 0 | 220 |
| all needs, each query alone; those of customers' `superspreader`, million bits | 154; 38 | 146; 33 |
| expected tuples if all were whole; those of customers' `superspreader`, million a window | 18.3; 9.7 | 17.8; 9.1 |
| the budget, million tuples a window | 30 | 6 |

So the wide plan mostly lacks registers, and the other lacks tuples. A fallback that finds nothing is still not exact, as it proves only that no key passes its raised bound.

[A trial](trials/narrow-cells.patch) gave anonymous cells 8 bits in place of 16. The wide plan of seed 601 then had 57 coarse queries, against 86, and 26 of them were customers' superspreaders, against 56.
The rig ran seed 853 for two windows from cold, in virtual time with live plans. Of 2,000 results, 1,921 and 1,958 were exact. [An earlier build](full-size.md#by-window) with 16 bits had 1,913 and 1,926.
Of the 121 degraded results, 70 were `throttled`, 39 `coarse`, 10 `overflow` and 2 `refining`, by their first entry.

**The trial is promising, but it is not in the product.** That was one run, with no answers checked and no baseline on the same commit. A cell that reaches 255 at one switch has no upper bound,
and no surge was run. All 10 overflows were superspreaders, which may be that effect. With fewer switches a cell holds more, so the width should probably follow their number.

## Details as built in 0.8.0

### Admission

One rule decides who gets room. A query that is admitted receives a **guarantee**: a reservation of tuples, and the cells, pins and spills that it needs in the switches. No later query can take any of that.
Room that it does not keep is only lent, and is taken back from the newest queries first when a newcomer needs its guarantee or a running query grows.
A newcomer must leave free 16 times what it takes, up to a fixed margin, so that large queries never shut out small ones.
If its guarantee does not fit, it runs on lent room alone, or is refused.

| verdict | when it is given |
|---|---|
| whole | The query's guarantee fits. If only the switches' memory is short, its cells may be cut to as little as a sixteenth, and it then relies on spills. |
| coarse | The guarantee does not fit, but a cheaper form of the query fits in what the others leave. |
| refused | Nothing fits. The answer names the limit that was reached. |

The cheaper form, called the **fallback**, has a higher threshold, so it names only the larger keys and covers the rest with a `coarse` entry. The verdict gives that threshold:

```
it needs 83006 tuples a window, and 2764 are left of the stream budget; it is whole in the windows that have tuples to spare, and otherwise it still catches the keys whose distinct count is over 9568, unless earlier queries need all the tuples
```

A coarse query that lacks only a reservation is still exact in the windows that have tuples to spare. One that lacks cells can be too, if it has a threshold and its spills make up for them.
Coarse queries become whole by themselves, the oldest first, when room is freed and no earlier query is throttled.

The queries of one request are sized together. If they do not all fit, the planner first cuts their cells evenly. Failing that, it takes the cheapest first, and favours those that usually have rows.

### The budget

Each query reserves the tuples that it is expected to take in a window. The first estimate comes from the training sample, and can be off by a factor of two or three.
From the query's fourth window, the reservation follows its median usage, plus an eighth. A window that was throttled or lacked a switch never lowers it.
It grows as if no later query had come, so it regains what it gave up in a lull. Beyond the most that it has had, it never grows so far that the cluster could not serve theirs too. Beyond its reservation, as in an attack, even a whole query can be `throttled`.

Without training there is no first estimate, so a query that joins others is admitted **on trial**. After four windows, it gets a reservation if its usage fits, and otherwise becomes coarse and late.

The planner counts on the tuples that the cluster can take in with one node lost. A query's reservation and those of earlier queries may add up to 30% of that, which leaves the rest for surges.
The limit is 70% for a cluster's first request, and when the fallbacks of coarse queries are included. That is of what the switches' reports leave: like the nodes, the planner expects four a second from each switch at each node, up to a quarter of its share. A margin of 5% in each limit is for small newcomers only.
In a first request, a query that lacks tuples only because of queries with `every` ten windows or more is whole, with a smaller reservation. It can be `throttled` when their results are due.
No further coarse query is admitted once the standing queries are expected to want twice what the cluster can take in. Queries that expire have as much again.

A new version of a whole query inherits its predecessor's seniority, its reservation and the room of the tables that it keeps. It counts as a newcomer only for what it needs beyond that.
One query may use the shares of up to 32 stream nodes, or of one if it cannot be divided.
Inspections have tuples beyond these limits, and every query must leave room for one in the switches.

### What a running query keeps

Besides the room that a query *needs* for ordinary traffic, it *wants* spare room for attacks. It keeps the spare room that it was given, up to a sixteenth of what it wants.
Queries that arrive while under an eighth of the switches' memory is in use keep more. [The journal](admission-rule.md#what-a-running-query-keeps) lists the shares and margins.

Queries that fit as one request should also fit as many, so what a query keeps is not all guaranteed. It **yields** the rest to a request that does not fit otherwise, if every query of that request is then whole with its needs uncut.
The queries that keep most yield first. They yield down to a sixteenth of their wants, or to a 64th if the request needs no new table, which is also the least that a whole newcomer must get.
Queries that were admitted below protocol level 3 yield nothing, and nor do their new versions. To let one yield, remove it and add it again.

### A full cluster

A query that arrives when its guarantee no longer fits is called **late**. It gets only the tuples, cells, pins and spills that the other queries leave, and gives back all but a sixteenth of its needs when they want the room.
In the last second before a close, late queries leave two thirds of a node's share free for a surge, unless windows last 2.3 s or less. On a small network the others ask for spills for every packet, so late queries are lent a sixteenth of those. In a surge a late query may get no tuples at all, and its result is then `throttled`. The coarse queries of a cluster's first request are not late, as their fallbacks are guaranteed.
