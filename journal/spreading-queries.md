# Letting any query use any node

**Problem.** A query had one owner and a 64th of the budget. It found peers only after running out, by scouting in
mid-run, and only if its rows could be put side by side. So `top 100` gave no rows with four fifths of the budget idle,
and in a surge 57% was idle while results were throttled.

Figures here are single runs on seed 101, which was tuned on, with answers unchecked. "Surge" is `kestrel-surge` at a
fortieth of the packet rate, in its third surge window. "Tight" is `kestrel-storm` on 16 nodes with 100,000 tuples a
second, which gives each node the queries and the share for each switch that it has in `kestrel-1000`. The readers and the
planner changed between some rows, so those rows do not isolate one change. The checked figures are in docs/reference/performance.md.

## The roofline

A node's share holds in every second, and a grant is used a round trip after it is made. So each tuple of room turns over
in 1.04 + 0.08 s, or 2.68 times a window. Room for pings, offers and placing takes another 9%. That leaves 81% of the
nominal budget, so "under a tenth idle" cannot be met by granting. It needs grants timed to the round trip, which
would rest on a least network delay that nothing guarantees.

A network-wide count of 4,000 victims at 200 switches takes 800,000 tuples to be exact. The surge has five, and two
distinct counts that take more, against 4.9 million. So they cannot all be exact, and what is left to choose is how many
rows are named.

## Who places a part

| option | verdict |
|---|---|
| Fixed by the plan | A plan follows usage by about four windows, and a surge lasts ten. It also cannot avoid a dead node. Reasoned through, not built. |
| One node places everything | Best balance, but a second mechanism is still needed for its failure and for mid-window growth. Not built. |
| Every node computes one placement from shared prices | Sharing 500 prices among 64 nodes is 32,000 tuples a window, which is what the cursors cost. Not built. |
| The owner offers each part, first to the node that has its hints, and a busy node declines | Chosen. In a calm window 3 of 555 offers were declined, and 166 of 1,083 in a surge's fourth. |

Every run is such a part, even a light query on its owner. Dividing, moving, a peer's death and a takeover are therefore
one path. A part that outgrows its price is handed back and divided, which cost 3% of the surge's first window.

Parts stop at the last step that treats rows one at a time, and the owner runs the rest. For `top k` each part keeps its
own few best rows, and the owner adds a row that bounds what the part left out. If that row could place, the part is run
again for three times as many. A `top k` in every part would have cost each part as much as the whole query.

## The scheduler

| change | surge: rows | surge: tuples | other effect |
|---|---|---|---|
| Reservations, then whole results, cheapest first, then equal shares of the rest | 7,757 | 3.66M | small-surge named 17% of its rows, well under the old design |
| Naming ranks like a whole result of a sixteenth of its price | 15,322 | 3.46M | steady reports were throttled |
| Runs that need no more than last time keep their place | 17,209 | 3.26M | they were not |
| Naming runs go at once and may use idle room; the soft deadline is 2.7 s | 18,056 | 3.74M | |
| A run of 1.4M tuples counted as steady, and went ahead of all naming | 14,299 | 3.94M | a bug, which new readers brought out |
| Only results of up to four seconds of a share keep their place | 20,674 | 4.02M | |
| Whole rounds under small grants, with the switch lowering limits | 20,412 | 4.10M | lowering and smaller least grants alone took tight from 160,000 to 185,000 tuples a window |

## What failed

- **Judging a run by its round's limits.** Limits leave room for answers that do not come, and a first scan has room
  for 1,200. On a small share a query of 120 tuples looked too dear to finish, and was starved. A run is now judged by what
  switches say they withheld, or else by four times what it has spent.
- **Cutting a round to its grant.** A reader then gives all the room to the first few switches, which may have nothing.
  One query took 17 rounds of 2 to 40 tuples. The whole round now goes out, and the switch stops where the grant ends.
  A section that did not fit used to be dropped, and asked for again.
- **Retries outside the scheduler.** Answers that overflowed their booking were asked for again ahead of everything, and
  later behind everything, which named healthy switches as missing. They now yield for 0.6 s, and a switch whose ask
  never left is not blamed.
- **Dividing a query that reads a mirror.** Each part fetched the whole mirror.
- **One load figure for each node.** Parts of hopeless queries made every node look full, so three light results that
  shared a node never moved. The short fault test failed on that in one run of five. Light results now go by light load.
- **Pins through the owner.** They were half of the parts' findings, and reached the switches only after the slowest
  part. Each node now sends its own.
- **Admitting 90% of the budget.** No schedule reaches that. It is now 70%.

The guess that most of the idle budget was imbalance was wrong. Nodes took 30,000 to 77,000 tuples, but the busiest was
limited by round trips, by room kept for the next window's light results, and by the gap before the next close.

The stream role is not smaller than before: the tiers, lending and eight deadlines went, and placing came.

## Against f68aea8, at the small size

Three alternating runs of each on an idle 32-core machine, seed 707, 20 windows, answers unchecked. One of f68aea8's did not
finish. It counts no cursors and charges no round trips, which favours it. Each cell is f68aea8, then 819c209.

| | exact, of about 2,000 | tuples a second | wall seconds | CPU seconds | a switch's memory, MB |
|---|---|---|---|---|---|
| `small-calm` | 2,000; 1,998-2,000 | 4,873-5,025; 3,942-4,265 | 4.4; 4.0-4.6 | 36-38; 33-36 | 134; 50-53 |
| `small-storm` | 1,994; 1,991-1,992 | 6,240-6,476; 5,492-5,655 | 5.1-5.5; 5.4-5.8 | 42-46; 40-42 | 81-96; 61-62 |
| `small-surge` | 1,806-1,807; 1,792-1,801 | 19,488-19,514; 16,533-16,908 | 7.7-8.3; 9.2-10.7 | 68-74; 69-73 | 116-128; 82-84 |

So eight nodes gain no exactness from spreading: `small-surge` needs over twice their whole budget.

## Open: 320 nodes use half of their budget

`kestrel-1000-wide` was 81.0% exact on fb6a874 (seed 501) and 69.5% on df37932 (seed 601). No run has both commits on one seed. The two runs' records show:

| | fb6a874 | df37932 |
|---|---|---|
| degraded results in the first three windows | 263, 207, 169 | 953, 421, 267 |
| the same, in each later window | 168 to 194 | 165 to 205 |
| `throttled` in the sixteenth window: `superspreader`, `carpet_bombing` | 75, 23 | 34, 45 |
| tuples a window at the median node, of 93,750; at the busiest | 46,600; 50,600 | 46,000; 48,900 |

So the start is worse, and later the losses have moved from queries that are mostly empty to ones with rows. We guessed that fixed placement had made some nodes hot.
It had not: the load is even, and in both releases every node stops at half of its budget. What holds it there is not known. A fifth of the size
(1,000 switches, 64 nodes, 400 queries) had 1,998 of 1,999 results exact, so it does not show the problem.

## Details as built in c54366f8

### Spreading a query

- A part stays on its last node, which has its hints, unless that is crowded. A busy node declines a part, and each refusal raises the load up to which the next one accepts it. A node that finds a part far dearer than expected hands it back, to be divided further.
- Each part runs the steps that treat each row by itself. The owner merges the parts' rows, runs what is left, such as `top`
  or a second `reduce`, and commits one result.
- The parts of a `top` leave out rows under a floor, a little below the last window's k-th value. If too few are left, they run again with a lower one.
- A part whose node falls silent is placed again. If it is still missing at the deadline, its keys are affected.

## Details as built in 0.8.0

Each query has one stream node as its **owner**. If the query is expensive, the owner divides its keys into up to 64 **parts** and offers them to other nodes.
Each part runs the steps that treat each row by itself. The owner then merges the rows, runs the remaining steps, such as `top`, and commits one result.
If the plan expects a query to need most of at least 32 nodes, each part has a fixed node, so that several such queries load them evenly.
A part whose node falls silent is given to another, and if it is still missing at the deadline, its keys are listed as affected.

Very heavy queries that read the same cells are divided in the same way, so that their parts can share the switches' answers. Four queries about one flood then cost about as much as one.
The parts take turns to ask about those cells, and ask about their other tables at any time.
A query that mirrors packets, or is keyed by `switch` or `site`, is not divided.
