# What a query gives up when it does not fit

## Problem

A coarse query had a quarter of the cells, or fewer. Crowded cells are listed at every switch, so on 1,000 switches the
227 coarse queries took 18.5 of 25 million tuples a window. Admission also held each query to one node's share.

## A raised bound, or prefixes

Three network-wide reports on 1,000 switches, at a tenth of Kestrel's traffic, keys and customers; seed 2, second window,
one process. The prefix forms were measured by rewriting the query's key, with the same threshold and local bounds, and
without reading values. They were not built into the planner.

| tuples | bytes | SYNs | DNS answers |
|---|---|---|---|
| whole | 47,158 | 20,390 | 88,754 |
| bound × 4 | 1,632 | 581 | 13,100 |
| bound × 16 | 108 | 74 | 363 |
| by /24 | 45,086 | 18,635 | 78,194 |
| by /16 | 70,166 | 55,228 | 75,154 |
| by /8 | 60,838 | 59,822 | 48,317 |

A scan's cost follows the volume over the cutoff, and a prefix leaves the cutoff as it is. We chose the raised bound. It also
keeps the table's shape, so the query can become whole with no new version. Its price is that it is never exact.

## What went wrong first

- **Joins stayed dear.** At full size, 224 coarse queries took 6.7 million tuples in the first window. The row for the keys
  under the bound made each follower be read whole. That row now asks for nothing. On the tenth-size network with a tight budget,
  10 coarse queries, 7 of them joins, take 20,000 tuples of 619,000. The full size was not run again.
- **Small networks got worse.** We had taken fewer cells to be always wrong. Where spills are whole they only cost a few
  tuples, and the result stays exact. So a query that is short of registers now gives up cells first, and all do so evenly.
- **The estimate was 3.5 times too high there,** as a few keys hold most of the volume. Where the sample has a tenth of the
  packets, the planner now counts the keys over a switch's cutoff.

Four workloads of 300 or 400 customers' queries, of ten shapes with low thresholds, over 12 windows in one process. The share is of
results with rows, finished cheapest first within the budget. We tuned on all four.

| switches, bits a stage, spills a second | fewer cells | only a raised bound | now |
|---|---|---|---|
| 12, 900,000, 250,000 | 100% | 84% | 100% |
| 24, 1,500,000, 40,000 | 100% | 93% | 100% |
| 12, 300,000, 250,000 | 73%; 83 refused | 59%; 70 refused | 99.9% |
| 24, 600,000, 10,000 | 69%; 30 refused | 48%; 14 refused | 74% |

## Registers are not what 1,000 switches lack

Ten times the registers cut the tenth-size network's tuples only from 1,008,000 to 782,000. Customers' reports take 58% of them:
each row is read at most switches, and single flows break the cutoffs. So we built no optimiser that trades registers for
tuples. Admission instead counts a query with rows three times, as an alert still catches large attacks when it is coarse.
The weight was not tuned.

## Two queries that are coarse on purpose

A network-wide `port_scan` with a threshold under the number of switches, beside SYNs to random ports, took 2.5 million tuples
and was still not exact. Nor was `top 10` of UDP ports at 1.7 million, where 28,000 ports are near the tenth. Both need several
cells for each key, and now ask for them, so default switches admit them coarse. Pinning every port might make the second exact.

Two workloads that someone else wrote were then run in real processes, with `bench/shapes/measure.py`. `access` went from 68% exact
where there are rows to 92.5%. `hosting`, with 134,000 bits a stage, still refused 212 of 387 queries and stayed at 39%: one query
that was too dear kept the others from being cut evenly, and 16 cells was too high a floor. With a floor of 4 it refuses none, at 71.5%.
