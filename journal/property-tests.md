# Random trials of the per-window path

The promise that a result is exact or holds the truth inside its bounds spans the planner, the data
plane and the stream side. Each had tests of its own, but none met the others on queries that nobody
had thought of. `tests/property` generates queries as text, plans them, counts random packets in real
data planes, and judges each result against the reference evaluator.

## Making cells crowded

The first version made life hard only through the configuration: tiny registers, mirror rates and
budgets. Its counters showed that this mostly tested something else. Of 310 degraded results in 80
seeds, 178 were throttled and 70 coarse; only 15 were `overflow` and 8 `refining`. The planner sizes
tables to fit or refuses the query, so hash collisions, where the bounds are most delicate, were rare.

The crowded trials therefore cut down each plan's cells, caches and spill quotas after planning, turn
on sampling and thinning at random, and leave the budget ample. In 150 seeds they gave 97 `overflow`
and 52 `refining` results. The first attempt was refused by the switches, because sampling adds
lookups that need seats; the squeezed program is now placed again.

## What they found

In 12,000 crowded, 12,000 harsh and about 9,000 ample seeds, no result had the truth outside its bounds.
They found three other faults:

| fault | how often | cause |
|---|---|---|
| a run never ends | 10 of 2,000 harsh seeds | a tightening probe that the grant cut short was not counted, so it was repeated |
| the planner aborts | 1 of 2,000 harsh seeds | CBC asserts on a model with no columns |
| `top` stays degraded with budget to spare | 6 of 6,000 ample seeds | a known row whose place was unsure carried none of its rivals' doubts |

So few failures raised the question whether the trials could fail at all. Three bugs were planted in
turn, and the default seeds caught each:

| planted bug | first failing seed |
|---|---|
| dropped spills are taken as complete | 3 |
| a switch that restarted in mid-window is trusted | 72 |
| a possible match in an anti or left join is ignored | 29 |

## A known gap

The generator can join a bag of packets with its own past more than once. The true answer then grows
with the cube of the packets: on ample seed 7163 the reference evaluator did not finish in a minute.
Such a seed is now left out, and counted: see bugs/reference-does-not-finish.md.

Crowded seed 32380 failed the check of its price, and rightly: see bugs/cell-read-two-at-a-time.md.

## Details as built in 0.8.0

`build/property_test` plans random queries, counts random traffic in real data planes, and judges every
result against the reference evaluator. A failing seed is shrunk and printed.

| trials | conditions | must hold |
|---|---|---|
| ample | default limits | nothing is refused, and every result is exact |
| crowded | registers cut down after planning, so that keys collide | the truth lies inside the bounds |
| harsh | tiny limits and budgets, every strategy, switches that fail | the same, within the budget |
| banded | any of the above, with thresholds from random tables | the same |
| outage | switches that are silent, restart or lack a window | the same; a suspected key is a row on the switches that reported, with or without those that lack only an earlier window, and has passed its threshold on all; with ample room, each such row is a row or a suspect |
| wide | the kinds above, on 1,100 and 5,000 switches, of which 40 have packets | the same |
| sampled | the kinds above, with switches that see one packet in 2 to 10 | the same, and no result that reads one is exact |
| dropping | the kinds above, with switches that drop a few packets and count them | the same |

```sh
NEEDLEPOINT_SEEDS=1-5000 build/property_test --gtest_filter='*Harsh*'
```
