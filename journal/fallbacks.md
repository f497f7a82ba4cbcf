# Reserving a quarter of the budget, and running the rest on what is left

## Problem

Two things came from one rule: a query was either reserved in full, up to 70% of the budget, or coarse for good.

- **Newcomers starved running queries.** In `faults twins` they reserved 50,000 of the 73,000 tuples a window. In the surge, the
  running queries then named 5,867 rows, against 24,475 in the twin.
- **The planner chose, on estimates, which queries could ever be exact.** In `kestrel-1000`, 4,340 results were `coarse` and 3,310
  `throttled`, with a third of the budget idle. It also took every query whose leading count has rows for one that has rows.

## The roofline

`tuples_bench` on a fifth of `kestrel-1000` (200 switches, 800 million packets a second, all 2,000 queries whole; seed 501) takes 2.7
million tuples a window. A fifth of the budget is 1.2 million, of which grants can reach 0.97 million. The replies' headers take 0.17 million of that.

| exact, among all results and among those with rows | 80% | 85% | 90% | 95% |
|---|---|---|---|---|
| million tuples, with perfect prices and packing | 0.50 | 0.63 | 0.86 | 1.27 |

So 90% is just out of reach unless queries get cheaper. Customers' `superspreader` alerts take 23% of all tuples, as their threshold of 100
is under the number of switches. Customers' reports take 37%: each row is read at most switches. Prices are within a factor of 1.6 for most
reports, about twice too high for `superspreader`, and two to five times too low for network-wide queries.

## Options

| option | verdict |
|---|---|
| Earlier queries always go first | A surge would starve every later query, however cheap. Not built. |
| Each query reserves its surge too | Queries added one by one would fill the budget at a quarter of today's number. Not built. |
| Reserve a quarter. Later queries get whole tables and a reserved coarse fallback, and nodes run them whole by measured price | Chosen. |

## What each step gave

"Tight" is `kestrel-storm` on 16 nodes with 100,000 tuples a second, 100 million packets a second, 3 million bits a stage and 20 attacks a
minute, for 12 windows of seed 501. It needs 1.7 times its budget. The truth is a run with an ample budget, not the reference. Each row is one run and
includes those above; equal builds differ by up to 2.5 points.

| tight | exact, of all | with rows | alerts' rows named, of 123 | thousand tuples a window |
|---|---|---|---|---|
| before | 86.6% | 71.3% | 75 | 192 |
| fallbacks beyond a third of the budget | 85.4% | 71.7% | 75 | 189 |
| later deadlines do not count against earlier runs; no false floods | 86.1% | 69.3% | 77 | 184 |
| a run begins only with room for nearly all of it; fallbacks of an eighth, not a sixteenth | 86.2% | 74.9% | 84 | 176 |
| rows count eight times, not three; such runs are divided less | 85.5% | 81.4% | 90 | 166 |
| a quarter reserved; room left for the next window's light results | 85.8% | 80.6% | 85 | 162 |

The gain is from choosing better, not from taking in more: 46% of the budget is now idle, where 36% was. The full size was not run.

A scan that a grant cut short was taken for a flood in every anonymous table, since its cells name no key. That ended `superspreader`
runs as `throttled` and priced them at eight tuples an entry. The wide scenario had 1,591 such throttled results.

## The twins still differ

| `faults twins --sample 5`, on a loaded machine | fewer exact; 38 are allowed | rows: beside greedy queries, alone | verdict |
|---|---|---|---|
| before (all queries sampled) | 63 | 5,867; 24,475 | Failed on 10 counts. |
| a third reserved; three runs | 39; 28; 56 | 13,458 to 30,944; 25,876 to 32,807 | Failed on 3, 1 and 4. |
| a quarter | 28 | 19,748; 27,226 | Failed on 2. |
| naming goes before all runs with a fallback | 3 | 21,110; 27,997 | Passed. |
| as landed; two runs | 26; 26 | 28,076 and 29,225; 30,350 and 32,780 | **Failed** on 2 and 3. |

One more run broke off when its stream of alerts ended. The surge's own changes landed between these rows. What still fails is the rule for single
queries: one that the surge hits gets next to nothing for most of it, most often `carpet_bombing_24`. That also happened in a twin without newcomers.
We first blamed a stale price. A traced run, which failed too (41 fewer exact), showed otherwise: beside the newcomers, five of that query's flooded networks had no pin in most
windows, so it needed thousands of spills in place of a few hundred tuples. Why they lost their pins is not known. The newcomers also took about 7,000 tuples a window.

## What failed

- **Filling the budget.** A run of 2,500 tuples that gets them in four pieces pays a header at every switch for each. Headers were 27%
  of the intake. Waiting for room saves them and idles about as much.
- **Halving unmeasured prices,** so that more are tried. Runs that began and failed then took twice the tuples of those that finished. Prices
  now start at three quarters.
- **Putting a query behind the others once it outgrew its reservation.** After a surge its price was stale, and it stayed throttled.
- **Making reserved runs wait for room too.** It gained nothing, and cost a steady query its result among gluttons.
- **Letting running queries keep twice the spare registers.** Of Kestrel's 500 queries, added ten at a time, 342 were then whole. With the
  present rule, which now covers the room for a surge too, 496 are.
- **The workloads of other shapes did not move.** Nearly all of their queries are priced low enough to be reserved. `datacenter` is throttled
  on distinct counts, and `hosting` lacks registers.

Sharing reads between light queries was not built. Queries share only if they read the same regions, and 2,000 queries of 16 kinds
over 200 customers seldom do.
