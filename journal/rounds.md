# Where the tuples went: placing parts, sharing pulls and the worth of rows

**The problem.** With [the one rule](scheduling-rule.md) and [credits](credits.md), `kestrel-1000-wide` was 88 to 92% exact on an eighth of its nodes, with a third of the budget idle.
In surges, the attack rows named had fallen, and the 99th percentile of delivery had risen from 2.9 s to 3.8 s.

**Method.** The rig, on virtual time, with recorded plans and cached windows of seed 601, **which all was tuned on**. One run each, and `check` was not run on them.
Two shares are of all results / of those with rows. Rows named in `small-hostile` move by ten points with any change, and the share with rows by two.

| name | is |
|---|---|
| an eighth | 40 nodes of `kestrel-1000-wide` with their 250 queries, and all 1,000 switches. Three windows from cold. |
| wide, scaled | The same with 100 switches, a tenth of the packets, and a tenth of each node's usable share. Four windows from cold. |
| narrow, scaled | Likewise for `kestrel-1000`: 8 nodes and 250 queries. Messages between nodes do not scale, so they weigh ten times too much. |

## Causes

Given ample tuples, the scaled wide run took 41% of its budget. So demand was not the limit. These came from logging each node's claims at every step.

1. **Parts piled up.** Nodes took in from 156 to 6,244 tuples a window. After three refusals, a part was forced on the least loaded of four nodes, and a node that was never asked counted as empty.
2. **Parts of a light result never stayed.** They were offered to the owner first, and then at random. Each began without hints, and so with a summary from every switch. Those were 95% of all headers.
3. **Guesses inflated prices.** The next round was priced at four times what the run had spent, or half its limits. After a scan, the median run really took 3% of either. A result of 2,700 tuples was remembered at 10,000, and cut anew.
4. **Each run waited for room before it asked,** so each had pulls of its own.
5. **Worth ignored rows.** In `small-surge`, three network-wide queries share one scan of 18,000 tuples, which makes all three exact and names 2,400 rows. They ranked with results of no rows.
6. **An owner held its whole share for findings** from 1.5 s on, so its own parts of those queries got nothing.
7. **Runs that knew nothing thought that they were done.** One that had only summaries, or had only overheard another's reads, dropped its price to a few tuples.
8. **Grants and credits had two orders.** A run that shared reads could wait for a second behind a partner of low rank.

## What each change gained

Each row is against the run before it, with the rest as it then was. The gains overlap.

| change | effect | kept |
|---|---|---|
| A part is first offered to its last node | wide 95.9 / 94.6 to 96.7 / 93.7 | yes |
| And the accepted load rises with each refusal | 98.2 / 96.4 | yes |
| One order for grants and credits, with the fix of 7 | wide 97.6 / 95.5. `small-surge` named 55 to 67%, and `small-hostile` 31 to 33%. | yes |
| Smaller guesses, and no moves in mid-run | wide 98.6 / 96.4, with 17% fewer tuples | yes; a light run may still move |
| Runs that will finish ask at once | narrow 76.4 / 45.8 to 80.4 / 52.8, and marks from 24 to 17% | yes |
| Naming is worth its rows | nothing by itself | yes |
| A price that a flood made gives no standing | `small-hostile` named 28 to 40% | yes |
| Finishing is worth its rows too | Named in the first window: `small-hostile` 47 to 59%, `small-surge` 61 to 55%. | yes |
| Short first lists, so that a flooded query is divided after one round trip | The same: 59 to 64%, and 55 to 67%. | yes |
| Nothing is held or advanced for a throttled result's findings; sharers' worths add | `small-hostile` named 41 to 59% | yes |
| Flooded runs on a crowded node end at 2.6 s | p99 from 3.5 and 3.9 s to 2.6 and 2.7 s, with no loss | yes |
| The same for all dear runs | wide, with rows: 98.2 to 96.4, together with a smaller change | no |
| A beat: a pause after each sweep while room is short | narrow 76.4 to 72.9. Marks fell by 6 points, and idle rose by 9. | no |
| Holding no room for dear runs, and keeping a fixed float | `small-hostile` named 40 to 23% | no |
| Light up to three parts' size, not two | `small-hostile` named 32%, and light queries no longer recovered | no |
| Small results wait for held room too | `datacenter` 70.6 to 65.5 | no |
| Reservations up to 45% of the budget, not 70% | All 64 nodes of narrow, with live plans: 73.2 / 56.0 to 75.8 / 58.1. It would also give `kestrel-1000-wide` fallbacks that it does not need, by arithmetic. | no |

**Wrong guesses.** The first was that the lost rows came from a constant. With the fix of 7 alone, a worth of 2,048 named 34% in `small-hostile`. The second was that marks needed a beat.
They came from runs that asked one after another. The third was that reservations starved the wide run: without them it gained a point, and placing gained two.

The fourth was that a dear result with few rows could be left to the contest. All three runs of `faults run short` then throttled a telnet query of 1,280 tuples, on a share of 2,000.
So a result of under a second's share keeps its standing, and has it from the start if it cannot be divided.

## Together

| seed 601, as above | before | after |
|---|---|---|
| an eighth; with twenty times the tuples it is 97.4 / 98.9 | 95.1 / 92.0 | 96.2 / 97.7 |
| its rows named, and marks and headers, %; requests a window; p99, s | 99.1; 41; 180 MB; 3.75 | 99.8; 31; 139 MB; 3.44 |
| wide, scaled; with ample tuples it is 99.6 / 100 | 95.9 / 94.6 | 98.9 / 97.3 |
| its marks and headers, %; p99, s | 35; 3.7 | 22; 2.6 |
| narrow, scaled | 66.4 / 44.4 | 79.5 / 56.0 |
| the same with all 64 nodes and live plans, before the last fix | about 52 / 28 | 73.2 / 56.0 |
| `small-surge`, 9 windows: rows named; in the first window; p99 | 49; 41; 3.9 | 66; 63; 2.7 |
| `small-hostile`, likewise | 24; 19; 3.6 | 52; 49; 3.0 |
| `datacenter`; its median delivery, s | 70.9 / 70.6; 1.6 | 70.6 / 70.3; **2.2** |
| `access`, likewise | 97.5 / 97.3; 0.45 | 97.5 / 97.3; **0.69** |
| `small-storm` | 100 / 100 | 100 / 100 |

An early version of this gave the eighth 96.5 / 98.9, and a p99 of 2.7 s. Six of its 250 queries are inexact however many tuples they get.

These are on the fresh seed 977, with live plans and all 20 windows counted. Every result was checked, and none was wrong or late.
Each cell gives the exact share, the attack rows named, those of the first window, and the p99. "After" also hands a query's price on with its cursor.

| | before | after |
|---|---|---|
| `small-surge` | 92.5, 64.6, 50.7, 2.94 s | 92.7, 64.8, 50.4, 2.62 s |
| `small-hostile` | 84.4, 67.6, 56.0, 3.22 s | 85.7, 80.5, 73.9, 2.66 s |

## What is left

- **The idle budget** is 12 to 39% where tuples are short. A share turns over in 1.08 s, and 4% is kept for peers, so 11% is the floor.
  Room could be granted a round trip before it is free only if no answer could come sooner, which nothing guarantees.
- **A p99 of 2 s in a surge** would leave a flooded run two turns of the share in place of nearly three. It was not tried.
- **Requests** are 139 MB a window for an eighth, from cold, against a target of 38. Standing questions were not built.
- **A new part still asks every switch for a summary.** In its first windows, a dear result can take three times its tuples for that.
- **Parts do not hear of each other.** The owner could tell them the whole result's price, and that one of them has no hope.
- **`kestrel-1000`** reserves more than a node can take in as records, so results within their reservations are throttled.
- The network-wide `many_source_ddos` of the small surges names almost nothing for 10,000 tuples. It has a quarter of their rows.
- The rule has more constants and more lines than before. The tests on tiny budgets still pass narrowly.
