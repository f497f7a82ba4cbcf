# Planner: needs, wants and the solver

Figures are from `planner_bench` and from in-process runs of the real pipelines and query runs.

## Needs and wants

Admission must not take from running queries, yet a lone query should get the whole switch. So each
leaf has a reserved need and a want, and one plan-wide step, the thrift, cuts what lies between.

- The first need was 3 cells for each threshold's worth of volume, with followers as large as their
  leaders, and every predicted tuple reserved. `kestrel-calm` had 13 queries coarse. With followers
  capped and tuples for noise partly reserved, `kestrel-1000` still refused 240.
- Now the need is 1.75 (3.5 for small tables), and only predicted rows are reserved in full. All 2,000
  fit, but with no spare registers at all, and the model expects 25 million tuples a window against a
  budget of 6 million. These constants were tuned until that scenario was admitted. Admission there is
  no evidence of exactness.
- Cutting all wants by one factor failed in `small-surge`: a replan asked for 8 million cache slots and
  drove every query down to its need, where it stayed after the surge. Capping a want at one stage and
  cutting modest wants last kept the thrift at 9 of 16. Inexact queries in the last window fell from 4
  to 2.

## Spills

Whole-or-nothing quotas for counting tables looked right, as half of a region's spills prove nothing.
But they were sized from packets, and incumbents absorb most packets: one table spilled 1,657 of about
49,000. A replan then turned an exact query inexact by giving it no quota while the budget lay idle.
Quotas now follow measured spills, leftovers are shared out, and regions whose spills are fetched every
window go first. That made a `carpet_bombing` report exact that had been inexact in 7 of 7 windows.

## Thin samples

A full-size sample is 1/3,000 of a window.

- Extrapolating pairs by the share of singletons (Good and Turing) gave 1,443 where the truth was 9,789:
  heavy-tailed flows make repeats look common. Pairs are now the lesser of "every singleton is new" and
  packets over an assumed flow size, which errs high.
- Rare filters leave a packet or two for each customer. Of the 342 true rows of `kestrel-calm`'s IPv4
  DNS, NTP and fragment reports in the first window, 225 were pinned. Ranking keys by all of their
  address's traffic, and pinning by a log-normal chance of passing, pins 337.

## Wrong training

With training from another network, all traffic fell in one region of ten, and growing every region
alike did not restore exactness in ten windows. What did: treating crowding in a query's first window as
proof that training is wrong, and merging the regions of a leaf that can afford a cell for each key.

Not solved: in `small-calm` the network-wide `heavy_hitters_bytes` report is never exact. One flow of
2,584 packets is most of its threshold, so its rows cannot be pinned ahead, and a cell for each key
would take more than the whole switch.

## Solver or greedy

If every query's first candidate fits, neither runs. That holds for `kestrel-calm` on the default switch
and on `tofino2`. On `tofino1`, units run out:

| | whole | coarse | refused | seconds |
|---|---|---|---|---|
| CBC, then greedy | 485 | 0 | 15 | 6.3 |
| greedy alone | 407 | 67 | 26 | 11.4 |

The solver sees that a table's units are paid once, and drops the tables with few readers. Its prices
ignore shared regions and units, so each answer is laid out for real, and solved again with less
capacity if that fails. Replanning does not use it: the set of queries is fixed by then.

## Baselines

Mean tuples a window, and exact results, from
`needlepoint run --scenario scenarios/paper.toml --windows 12 --strategy NAME --stats FILE`, unpaced.
The second column is the same file with 20 switches at 10 sites.

| strategy | 1 switch | 20 switches |
|---|---|---|
| `all-stream` | all 8 refused | stopped after 25 s |
| `filter-only` | 242,878; 3 refused; 60 of 60 | 2,400,445; 1 refused; 82 of 84 |
| `no-refinement` | 132,523; 69 of 96 | 231,596; 96 of 96 |
| `fixed-refinement` | 45,421; 59 of 96 | 159,232; 71 of 96 |
| `sonata` | 20,285; 55 of 96 | 117,858; 70 of 96 |
| `sampling` | 2,837; none | 3,133; none |
| default | 1,415; 86 of 96 | 2,044; 96 of 96 |

The means flatter `no-refinement`: its reads start small and take six windows to reach every cell.
