# One scheduling rule, and a small reserve

The worths, the pacing and the placing of parts have [since changed](rounds.md).

**The problem.** In `kestrel-1000-wide`, half of the results with rows were degraded while half of the budget was idle. A node kept 22% of its share
for pings that never came. The scheduler had seven ranks and a run seven deadlines, and six expected failures showed running queries that starved.
A trial that served only the cheapest result first reached 95%, but cut the rows named in `small-hostile` from 70% to 41%, and ignored reservations.

All figures are from the rig, on virtual time, with recorded plans, cached windows and the switches and readers of release 0.6.0. They are for seed 601, **which the rule was tuned on**.
They count the results' labels and rows against the true rows' number; `check` was not run on them. Shares are of all results / of those with rows.
Rows named in `small-hostile` move by five points with any change, and an exact share by one or two.

| workload | before | small reserve | and the rule |
|---|---|---|---|
| an eighth of `kestrel-1000-wide`: 40 nodes, 250 queries, 5 windows from cold | 58.4 / 52.2 | 83.9 / 70.8 | 90.4 / 88.2 |
| its idle budget, %; median delivery, s | 47; 2.48 | 37; 1.41 | 30; 0.53 |
| `small-surge`, 12 windows; alerts' rows named | | 91.8 / 79.3; 65 | 93.6 / 84.1; 69 |
| `small-hostile`, likewise | | 88.5 / 71.8; 39 | 88.7 / 71.8; 38 |
| `access` of bench/shapes, 7 windows | | 94.4 / 94.1 | 96.0 / 95.7 |
| `datacenter`, likewise | | 60.6 / 60.3 | 63.7 / 63.2 |
| 80 switches and 250 queries on 20,000 tuples a second, many with fallbacks | | 67.1 / 71.4 | 66.3 / 68.7 |

The last column is from before three small fixes that tests called for. "Before" imitates the reserve of 320 nodes.

**What it costs.** Runs that can finish may go on to 4 s, so the 99th percentile of delivery in the two surges rose from 2.9 s to 3.6 and 3.8 s. The last workload lost
up to three points, and its median delivery rose from 0.2 to 0.7 s. An owner that answers but does not commit is now replaced at 4.2 s, not 3.05.

## The reserve

| option | outcome |
|---|---|
| Fixed groups of 16 nodes, which ping only each other | Not built. Results would be late when 60 of 64 nodes die, which a test forbids. |
| Eight fixed starts for a node's lines | Not built. A dead node's queries would meet on few successors. |
| **Only the next three in line ping,** and 15 fixed nodes may ask about switches | About 4% of a share among 320 nodes, with offers. As nodes fail, the pingers change but their number does not. |

A node that has moved up past many others grants the further pongs out of its budget. Many nodes that can send but hear nothing would still exceed the reserve.

## What was tried

Each figure is against the run before it, while the rest of the rule was still changing.

| change | effect | kept |
|---|---|---|
| Naming steps priced only by what the result has had | `datacenter` 45%: nearly half of the tuples went to small results that were then dropped. | no |
| A surcharge on naming, and no naming out of a light result's reservation | `datacenter` from 49 to 59% | yes |
| Pricing only what is left of a run | 1.5 points there | yes |
| Small runs ignore the room that is held for others | 2 points there, 1.6 in `access` | yes |
| Holding no room at all | 1 point | no |
| Naming worth 32, not 64 | `small-hostile` named 43%, not 52% | no |
| Naming steps that start at four tuples a switch | Sixteen flooded counts each got too little for a sample. | no |
| Waiting for room for six tuples a switch before any round | 38% fewer marks, but as much more idle | no |
| Prices of throttled runs that fall slowly, or are doubled | under a point | no |
| Dear reservations let light runs ask first | The eighth, with rows: 82 to 86% | yes |
| An unfinished result no longer overwrites what the last one learnt | With smaller changes, 86.5 / 86.3 to 90.4 / 88.2 | yes |

**A wrong guess** was that the ranks decided who starved. Much was in the owner's memory: a result that ended after the next had begun was overwritten by that one's guesses,
so a query was hardly ever known to be fruitless, or steady again.

## What is left

- 22 to 38% of the budget is idle while results are throttled. A share turns over in 1.12 s, and rounds spend well under their grants.
- Reservations go first, and dear results without rows hold large ones. That is probably why the trial without them did better.
- `datacenter` cannot reach 90% by scheduling: with perfect prices and packing, its budget covers 79%. `hosting` (47%) and `scrubbing` (81%) are `refining` or `overflow`, not `throttled`.
- The parts of one result are scheduled apart, so most parts of a result that cannot finish may still run.
- The tests on tiny budgets pass narrowly. Several flipped with small changes to the rule.
- Two of 1,600 simulator seeds [delay or degrade a light result](bugs/light-takeover-seed-2075.md) after its owner fails. Before the rule, one of 10,000 did.

## Together with credits, slots and the sample pool

One run each on the rig, with live plans and every window counted, on the fresh seed 941. Every result was checked, and none was wrong.
Each cell gives the exact share of results with rows, the attack rows named, and those named in the surge's first window, in %.

| build | `small-surge` | `small-hostile` |
|---|---|---|
| 6580bca, before all four | 83.9, 67.9, 60.2 | 73.7, 56.7, 45.1 |
| 7d35d59, with them | 89.5, 67.7, **38.2** | 78.8, **35.1**, **20.2** |
| the same without slots | | 76.9, 42.7, 32.3 |
| with `kWorthOfRows` at 256, not 64 | 88.9, 68.4, 41.9 | 78.6, 48.7, 34.3 |
| at 2,048 | 88.3, 68.1, 57.8 | 78.6, 46.4, 40.4 |

Five points of exactness were gained, and far fewer rows are named. Nearly all that were lost are those of three network-wide SYN queries, while customers' distinct counts name several times more.
The likely cause is that slots let more customers' results finish, and finishing outbids naming. The worth was tuned before slots.
A higher worth wins most of the first window's rows back for about a point. It has not been tried at 1,000 switches, on bench/shapes or in the simulator, so it is unchanged.
The 99th percentile of delivery rose from 2.9 s to 3.7 or 3.8 s, and the idle budget fell from 38 to 40% to 28 to 30%. `small-storm` went from 100% to 99.7% exact, with 9% more tuples.

## Details as built in c54366f8

### The budget

One rule (`stream/scheduler.h`) shares a node's tuples. Each run bids for steps: to finish, or to name more of its keys. Steps are taken in the order below,
and within a line by their price for their worth, as far as they fit before the run has to end. Late queries get only what would be left if all the others finished.
A price is what the whole result took in the last window, corrected by the switches' answers, less what is spent. A step is worth 1, or 8 if the result has rows, and 1 more for every 16 rows that it is expected to name.

1. Steps within a reservation.
2. Finishing a result that is light, or that takes at most half as much again as its usual needs.
3. Finishing any other result, and naming keys.
4. Finishing a result beside its fallback.
5. Naming keys where that has lately yielded no rows.

Light results ask first. A run that is to finish asks at once, and its answers wait at the switches, so the runs of a node share their pulls.
Each step of naming doubles what the result has had, and flooded queries with few rows take turns that change with the window.
A throttled query that takes far more than the plan expects gets one small round in every other window, in case it has turned light.

## Details as built in 0.8.0

A switch sends only what it is asked for. Each request carries a **credit** of tuples, and a node gives credit only while the last second's tuples and its open credits fit in its share of the budget.
The switch answers as far as the credit goes, and queues the rest for a later request. Each reply costs a tuple, so the rounds of all a node's runs go out together, in **sweeps**. A round waits up to 0.1 s for the next, or 0.2 s with 1,000 switches.

When a node cannot afford every run, one rule decides between them (`stream/scheduler.h`). A run can spend tuples in two ways: on finishing, which makes its result exact, or on naming more of its keys with lower bounds.
The node first pays for whatever fits within a query's reservation. Runs that finish within theirs also ask first, and no other takes the room for their later rounds, except for a light run's last few tuples while all can finish. The node next finishes the results that are cheap, or that cost at most half as much again as usual.
It then takes the remaining steps in order of price for worth, as far as they fit before the deadline. A step's price comes from the last window, and its worth is higher if the result has rows and the more it is expected to name.
Last come finishing a coarse query's result, and naming keys where that has lately found none. Queries that came to a full cluster get only what would be left if all the others finished.

The next window's light results are a claim in that same rule, for up to a quarter of the share, so their first rounds need not wait for this window's dear runs. Only reserved and very small runs pass it.
A run that cannot finish and is past its reservation ends at 2.4 s, or at 2.6 s if it lacks a slow switch's answers. One that can is planned to end within its window, and goes on to the deadline only if it is light, reserved, nearly done or catching up, or to make up for what a long result took.
