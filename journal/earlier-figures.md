# Figures of earlier releases

These comparisons were not repeated after the stream node was rebuilt. They are from commit 839cabd unless they say
otherwise, on virtual machines with AMD EPYC CPUs, and each run was made once. The unpaced clock then charged nothing
for a round trip, and cursors were not counted. Missed targets are bold. [Performance](../docs/reference/performance.md) has today's figures.

## Release 0.4.0

This section is from commit fb6a874, under today's counting rules.

| the storm on seed 501 | queries and changes refused | exact share | attack rows named | thousand tuples a second |
|---|---|---|---|---|
| `tofino2` | 0 | 99.2% | 97.7% | 247 |
| `tofino1` | 115 | 76.0% | 51.7% | 299 |

The storm on 200 switches with more queries, at 100 million packets a second, unpaced, for 8 windows on seed 501. Attacked queries and 5% of the rest
were compared with the reference, and no result was left undecided. At the full rate a query takes about 1.7 times the tuples, so fewer fit.

```sh
bench/score.py kestrel-storm --seed 501 --windows 8 --packets-per-second 1e8 --set queries.count=3000 --set queries.network_wide=120
```

| queries | 1,500 | 2,000 | 2,500 | 3,000 |
|---|---|---|---|---|
| exact share, %: f68aea8 → 0.4.0 | 98.7 → 99.9 | 98.8 → 99.8 | 96.3 → 99.3 | 96.7 → 98.1 |
| thousand tuples a second | 608 → 502 | 752 → 615 | 1,036 → 1,095 | 1,135 → 1,198 |

So the most that are 98% exact rose from 2,000 to about 3,000, the most that was tried. None was refused or admitted coarser. At 3,000 every window has
`throttled` results, while 40% of the budget is idle.

On the wall clock, `kestrel-1000-wide` at 40 million packets a second had a median of 2.23 s, a p99 of 5.71 s and **244 late** results, with four stream nodes on a host.
`kestrel-storm` ran at the full rate for 100 windows, with faults: 1.2007 trillion packets, and at least 97.6% exact.

## Against other plans

`make bench ARGS='sonata sampling --size full --seeds 401'`.

| the storm, without query changes | admitted | tuples a window | times the floor | exact share | attack rows named |
|---|---|---|---|---|---|
| `sonata` | 233 | 2,055,000 | | 14.9% | 38.5% |
| default, given only those 233 | 233 | 175,000 | 9.3 | 100% | 100% |
| `sonata`, given only those | 231 | 2,024,000 | 107 | 90.9% | 100% |

| its first four windows, three times each in turn, on 32 idle cores | the `baseline` commit, 4a1f2ea | today |
|---|---|---|
| admitted; wrong, of 126 compared | 500; 0 | 500; 0 |
| tuples a second | 351,000 to 353,000 | 238,000 to 239,000 |
| times the floor | 12.7 | 8.6 |
| exact share | 97.1 to 97.7% | 100% |
| `run`, unpaced | 308 to 328 s | 105 to 109 s |
| its CPU time | 8,598 to 9,427 s | 2,982 to 3,135 s |

So `sonata` takes **11.6 times** the tuples and `baseline` **1.5 times**, against a target of 100. `sonata` admits only the
queries that are cheap for it, and `baseline` already has local bounds. A hundredth of either would be about the floor or less.

| the storm | attacks found: under 2×; over 5× | mean time to name | false alarms | tuples a second |
|---|---|---|---|---|
| default | 4 of 4; 2 of 2 | 2.0 s | 0 | 228,000 |
| `sampling` | 3 of 4; 1 of 2 | 7.5 s | 2,243 | 552,000 |

| seconds to name the victim | `fragment_flood` | `incomplete_flows` | `new_tcp_connections` | `udp_amplification` | `ssh_brute_force` | `suddenly_popular` |
|---|---|---|---|---|---|---|
| default | 1.4 | 3.1 | 0.3 | 4.1 | 2.9 | 0.3 |
| `sampling` | 4.4 | 3.1 | 0.3 | 22.1 | missed | missed |

With the budget and the switch's limits lifted, at 50,000 packets a second, on seed 101 and release 0.1.0:

| strategy | tuples a window, 1 switch and 8 queries | exact share | 20 switches and 16 queries | exact share |
|---|---|---|---|---|
| `all-stream` | 1,215,424 | 100% | 2,752,094 | 100% |
| `filter-only` | 275,670 | 100% | 581,973 | 100% |
| `no-refinement` | 21,046 | 100% | 45,124 | 100% |
| `fixed-refinement` | 6,187 | 71.8% | 29,799 | 75.2% |
| `sonata` | 7,224 | 66.1% | 24,796 | 68.2% |
| default | 792 | 100% | 2,234 | 100% |

The baselines share the default's stream side, so a scan stops once its bounds decide, and their cells name
a heaviest key. Both make them cheaper than the textbook forms.

## Levers and other shapes

`make bench ARGS='levers shapes --seeds 401'`: small-storm, with 106 queries in all.

| | refused | tuples a window | exact share | attack rows named |
|---|---|---|---|---|
| all levers on | 0 | 13,588 | 100% | 100% |
| `share` off | 23 | 55,108 | 78.9% | 56.7% |
| `local_bounds` off | 0 | 68,788 | 96.8% | 100% |
| `sampled_distinct` off | 0 | 20,520 | 100% | 100% |
| `replan` off | 0 | 14,924 | 100% | 100% |
| `pins` off | 0 | 14,425 | 100% | 100% |
| `solver` off | 0 | 13,899 | 100% | 100% |
| `standing_bounds` off | 0 | 13,629 | 100% | 100% |
| all off | 32 | 30,169 | 49.2% | 45.6% |

| shape | tuples a window | exact share | attack rows named | with `sonata`: refused | tuples a window | exact share | named |
|---|---|---|---|---|---|---|---|
| one switch | 2,497 | 100% | 100% | 0 | 57,312 | 99.2% | 100% |
| flat traffic | 69,642 | 89.3% | 97.8% | 18 | 41,038 | 54.7% | 48.9% |
| alert thresholds × 0.1 | 74,198 | 96.4% | 92.1% | 18 | 59,052 | 61.6% | 50.0% |
| no training | 26,087 | 93.3% | 95.0% | 0 | 76,883 | 51.6% | 53.0% |

The default strategy refused no query in any shape. On flat traffic and with low thresholds it is more exact, but takes **more** tuples.

## Planning

On commit 0a07339.

| | target | measured | command |
|---|---|---|---|
| full plan, 500 queries | 30 s | 7.5 s, on 4 busy cores | `planner_bench scenarios/kestrel-calm.toml` |
| full plan, 2,000 queries on 1,000 switches | 3 min | 15 s | `planner_bench scenarios/kestrel-1000.toml` |
| those queries admitted whole | all | **1,767**, and 233 coarser | the same |
| `query add` with 500 running, p99 | 1 s | 0.97 s, with 20 switches, all on 4 busy cores | `bench/query_add.py` |

## More switches and more queries

`make bench ARGS='scaling --size full --seeds 401 --windows 5'`: the storm, unpaced, at a fortieth of its packet rate.

![Tuples rise almost in proportion to switches, and the exact share is 94% or more](../docs/images/scaling-switches.svg)

![Tuples rise in proportion to queries, and the exact share stays over 99%](../docs/images/scaling-queries.svg)

## Speed of the parts

Most of these are from release 0.2.0, on machines of 32 cores. The switch's and the reader's are from an idle one with AVX2 only.

| | target | measured | command |
|---|---|---|---|
| switch with 500 queries, generator included, one core | 10 million packets a second | 20.1 million | `switch_bench FILE 1 6` |
| the same on eight workers | 7× | **5.9×**, from 4.9× to 7.2× | `switch_bench FILE 8 15` |
| the surge's busiest switch | its 143 million | 98 to 103 million on 8 workers; 146 to 164 on 16 | `switch_bench` |
| against DuckDB 1.5, 500 queries | 10× | 16×; 5× against SQL that shares aggregates by hand | `bench/peers.py` |
| against DuckDB, each stock query alone | 2× | 0.8× to 5.3×; **4 of 16 under 2×** | the same |
| reading captures, one core | 20 million packets a second | 25 to 27 million for headers only; **5.0 to 5.7 million** with 700-byte payloads | `capture_bench` |
| stream node, mirrored packets, sum; join | 5 million tuples a second, and 2× Flink | 10.6; 11.4 million: **1.2×; 1.5×** Flink | `bench/peers.py` |
| stream node, per-switch sums, sum; join | the same | **2.4; 1.5 million**: 4.7×; 3.3× Flink | the same |
| `run` on a small capture | 2 s | 0.35 s; 1.7 s if it spans 430 windows | `tools/check_captures.py` |
| growth in time of any command or API route, for 10× the input | 10× | at most 6.8× | `make bench ARGS=commands` |

A query that few packets match is bound by reading whole 64-byte packets, where DuckDB reads one column. In the
comparison with DuckDB, 17 of the 500 answers and 3 of the 16 were degraded. Merely mapping a capture of large
packets goes no faster than 10 million a second. A stream node keeps each switch's reading of each key, to bound
what the others withheld.
