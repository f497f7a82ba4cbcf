# Figures of earlier releases

The first two sections are from the performance pages of releases 0.7.0 and 0.5.0. The others are from commit 839cabd unless they say
otherwise, on virtual machines with AMD EPYC CPUs, and each run was made once. The unpaced clock then charged nothing
for a round trip, and cursors were not counted. Missed targets are bold. [Performance](../docs/reference/performance.md) has today's figures.

## Release 0.7.0

These ran on 32 cores of an AMD EPYC, and each names its commit. The targets are that release's.

### At full size, in virtual time

These runs have 200 switches, 64 stream nodes, 500 queries and 4 billion packets a second, with a budget of 2 million tuples a second.
They ran on [the rig](../docs/internals/rig.md), in virtual time, with live plans and every packet counted. So they say nothing of delays on the wall clock.

```sh
bench/experiment.py kestrel-storm --seed 950 --plans live --most-drift 0 --sample 5
```

The targets are set for 20 windows on the worst of three seeds. **Each figure here is from one seed, and most are from fewer windows,** so none proves its target.
A flood starts in the run's second window (`--set surge.start_window=1`). Its hard first window therefore weighs more than it would in 20.

| scenario | measure | measured | target |
|---|---|---|---|
| storm | exact share | 100% | 99.5% |
| | tuples a second, mean | **215,000** | 200,000 |
| calm | exact share | 99.3 to 99.9% | 99.5% |
| | tuples a second, mean | **276,000** | 200,000 |
| surge | exact share | **93.2 to 96.5%** | 99% |
| | attack rows of counts and sums, named in their first window | **97.9%** | 99% |
| | entries that cover all keys, after the first window | **2** | 0 |
| hostile | exact share | **82.0 to 86.4%** | 94% |
| | attack rows named, of those compared | **86.9%** | 90% |
| surge, hostile | exact share of the queries that the flood misses | 100% | 99.5% |
| 1000, with 1,000 switches and 2,000 queries | exact share | **32.5 to 68.7%** | 85% |
| | exact, of all results; attack rows named | 80.0%; 15 of 28 | |
| mixed | exact share | 93.9 to 96.4% | 90% |
| | attack rows named, in the windows compared | 99.8% | 90% |
| ops | the operator's 11 queries with a target: exact in the third window | all, but not compared | 95% |
| outage | victims at twice the threshold whose alert is at most a window later than in the storm | 5 of 5 | 99% |
| | seconds from a window's close to the alert, median | 2.0, against 0.3 in the storm | |

In ops, `top_udp_ports`, `top_flows` and `top_by_sources` have no target, and were not exact. The outage replayed the storm's recorded windows and plans.

The reference evaluator checked the queries that an attack touches, and 5% of the rest, for as many windows as time allowed.

| scenario | commit | seed | windows | results compared |
|---|---|---|---|---|
| storm, outage | c54366f8 | 950 | 20 | 502 of 9,994 each, in the first 10 windows |
| calm | 54cd9bac | 978 | 2 | 40 of 1,000 |
| surge | 54cd9bac | 974 | 5 | 474 of 2,499, but no distinct count during the flood |
| hostile | 54cd9bac | 976 | 4 | 664 of 1,999, but distinct counts only in the first 2 windows |
| 1000 | 54cd9bac | 975 | 4 | 718 of 7,999 |
| mixed | c54366f8 | 952 | 4 | 142 of 1,999, in the first 2 windows |
| ops | c54366f8 | 950 | 3 | 111 of 1,541, and none of the operator's |

An exact share is a range where the reference did not say whether some degraded results have rows. Leaving out distinct counts flatters the rows named.

### Against release 0.6.0

Commit 54cd9bac and release 0.6.0, which is cb84b82, ran in turn as real processes, unpaced, with every result compared. Each cell gives seeds 971, 972 and 973.
The first seven rows are the `small-*` scenarios, with 20 switches, for 20 windows (60 for customers).
The other five are [workloads unlike Kestrel's](../docs/internals/benchmarks.md#other-workloads), for 12 windows. Their target is 90%.

```sh
bench/score.py small-surge --seed 971
bench/shapes/measure.py hosting --seed 971
```

| workload | exact share, %: 0.6.0 | 54cd9bac | thousand tuples a second: 0.6.0 | 54cd9bac |
|---|---|---|---|---|
| calm | 100; 100; 100 | 100; 100; 100 | 3.0; 2.9; 2.5 | 3.4; 3.0; 2.6 |
| storm | 99.8; 100; 100 | 99.5; 100; 99.7 | 3.4; 2.8; 3.5 | 3.2; 3.0; 3.7 |
| surge | 89.2; 90.7; 94.6 | 94.5; 98.1; 97.1 | 14.1; 14.2; 14.3 | 15.0; 12.0; 14.9 |
| hostile | 82.4; 78.2; 79.5 | 88.3; 84.5; 88.1 | 15.5; 15.1; 15.7 | 17.3; 17.1; 17.4 |
| mixed | – | 97.7; 97.8; 98.9 | – | 13.1; 12.0; 8.2 |
| ops | 75.9; 73.1; 69.7 | 77.5; 72.9; 71.5 | 25.2; 25.4; 25.6 | 30.6; 30.6; 30.5 |
| customers | – | 100; 100; 100 | – | 4.9; 4.6; 4.8 |
| hosting | 61.7; 45.9; 44.0 | 96.0; 93.9; 91.8 | 20.6; 22.4; 22.2 | 30.3; 27.2; 26.8 |
| access | 94.5; 94.6; 93.1 | 91.3; 95.1; 96.8 | 46.3; 46.1; 47.5 | 51.8; 52.7; 54.0 |
| exchange | 98.8; 98.8; 98.8 | 98.6; 98.6; 98.6 | 91.9; 91.2; 92.2 | 76.3; 74.9; 53.9 |
| datacenter | 57.2; 57.8; 59.2 | **65.0; 68.2; 67.2** | 36.8; 36.3; 36.8 | 43.9; 44.4; 44.8 |
| scrubbing | 80.5; 80.5; 80.8 | 98.5; 99.0; 99.0 | 62.5; 63.2; 63.4 | 75.2; 57.6; 65.4 |

| measure | 0.6.0 | 54cd9bac |
|---|---|---|
| attack rows named in surge, % | 71.6; 91.1; 73.4 | 75.1; 99.8; 74.5 |
| attack rows named in hostile, % | 66.2; 67.1; 55.7 | 81.1; 92.5; 78.0 |
| attack rows named in mixed, % | – | 85.7; 99.3; 99.8 |
| attack rows named in storm, % | 100; 100; 100 | 98.5; 100; 98.8 |
| attack rows named in ops, % | 87.5; 79.7; 87.8 | 70.8; 78.9; 80.9 |
| one switch with 500 queries and its generator, million packets a CPU-second (`switch_bench`) | 19.7; 20.5; 19.8 | 17.9; 17.1; 18.1 |

Floods and three of the other workloads are more exact than they were. Some things are worse: a switch is about 11% slower, most workloads take more tuples, and ops names fewer attack rows.
These runs of ops had a fifth of its present budget. With that, only 3 of the operator's 11 queries reach 95% on every seed, against 4 before.

### Alerts during an outage

`small-outage` ran on the rig for 100 windows, on commit c54366f8 and seeds 964 to 966, with every result compared. One of its 20 switches is always down.
Of the victims at twice their threshold, 34 of 34, **43 of 44** and 30 of 30 had their alert at most a window later than without outages. The target is 99%.
None of the 48 suspected alerts was false, where the target is under 2%. The median time to an alert was 0.22 s, and the worst was 24 s.

### Against other plans, and on other chips

This is the storm on 200 switches at 100 million packets a second, without query changes. It ran on the rig for 20 windows, on commit 5b84637e and seed 967, and about 11% of results were compared.
`sonata` and `sampling` are this project's own versions of those designs, and the Tofino profiles are emulated limits.

| | queries refused, of 500 | exact, of all results owed | attacks found, of 6 | false alarms | tuples a second |
|---|---|---|---|---|---|
| default | 0 | 99.99% | 6 | 0 | 146,000 |
| `sonata` | 313 | 37.4% | 2 | 0 | 42,000 |
| `sampling` | 2 | 0% | 2 | 7,822 | 92,000 |
| default on `tofino2` | 0 | 99.98% | 6 | 0 | 155,000 |
| default on `tofino1` | 34 | 92.5% | 5 | 0 | 513,000 |

Given only the 187 queries that `sonata` admits, both were wholly exact for five windows, and `sonata` took 2.5 times the tuples.

### Against DuckDB and Flink

[`bench/peers.py`](../docs/internals/benchmarks.md#against-duckdb-and-flink) measured commit 5b84637e, on its own fixed seeds, while other runs used about a third of the machine.
Each figure is the best of three, in millions a CPU-second. The rivals' answers, and Needlepoint's exact ones, equal the reference's.

| work | Needlepoint | rival | ratio |
|---|---|---|---|
| a switch's packets, against DuckDB 1.5.1: 500 queries together | 8.4 | 0.67 | 12.5 |
| each of the 16 stock queries alone | 25 to 141 | 17 to 233 | 0.6 to 3.7 |
| a stream node's tuples, against Flink 2.2.0: a sum of mirrored packets | 8.7 | 6.6 | 1.3 |
| a join of mirrored packets | 7.7 | 5.1 | 1.5 |
| a sum of the switches' sums | 1.38 | 0.91 | 1.5 |
| a join of the switches' sums | 0.86 | 0.49 | 1.7 |

DuckDB is faster on 3 of the 16 single queries. Its answers are all exact, whereas Needlepoint marked 26 of the 500 and 8 of the 16 as degraded.

## Release 0.5.0

"Now" is commit df37932, of release 0.5.0. The fixes since then have not been measured at this size. Each run was made once, on virtual
machines whose speed varies by up to a factor of 2. Missed targets are bold. [Benchmarks](../docs/internals/benchmarks.md) says how to measure again,
and [checking](../docs/internals/checking.md) defines the scores.

No compared result was wrong, none was doubled or out of order, and no node went over its share of the budget. On that commit none was lost or late,
apart from the end of one run whose hosts were stopped too early. `kestrel-1000-wide` ran on the wall clock only on an earlier one, and [had late results](#on-the-wall-clock). Calm and the storm meet their targets on two seeds of three.
Most targets for surges, 1,000 switches and delivery are missed. Against 0.4.0, surges and an operator's queries are more exact,
and results arrive sooner. **`kestrel-1000-wide` is worse.**

### The Kestrel workload at full size

200 switch processes, 64 stream processes, 500 queries and 4×10⁹ packets a second of trace time, for 20 windows. The clock is
unpaced: it keeps the budget, and charges 80 ms for a round trip to a switch. The runs were
[spread over several machines](../docs/internals/benchmarks.md#on-several-machines).

```sh
make bench ARGS='targets kestrel-1000 tofino --size full --seeds 601 602 603'
```

"Now" has seeds 601, 602 and 603, on which nothing was tuned; `ops` and `hostile` have the first two, and 1,000 switches the first.
**The earlier columns are on other seeds,** so small differences mean nothing. 0.4.0 is fb6a874, on 501 to 503. f68aea8 is on 501,
under today's counting rules. The exact share is the lower of two: among all results, and among those whose true answer has rows.

| scenario | measure | f68aea8 | 0.4.0 | now | target |
|---|---|---|---|---|---|
| calm | exact share, % | 99.4 | 99.3 to 99.5 | 99.9; 99.9; 99.6 | 99.5 |
|  | worst query, empty answers included, % | 90.0 | 75.0 to 85.0 | 95.0; 95.0; **70.0** | 90.0 |
|  | thousand tuples a second, mean | 241 | 204 to 256 | 220; 230; **271** | at most 240 |
| storm | exact share, % | 99.1 | 98.0 to 99.2 | 99.7; 99.9; **98.9** | 99.5 |
|  | worst query, empty answers included, % | 50.0 | 30.0 to 85.0 | 95.0; 95.0; **70.0** | 90.0 |
|  | attack rows named, at twice the threshold or more, % | 100 | 98.6 to 100 | 100; 100; **98.3** | 100 |
|  | thousand tuples a second, mean | 248 | 205 to 269 | 221; 231; **280** | at most 240 |
| ops | exact share of the 500 standing queries, % | 97.6 | 95.4 to 98.8 | 99.7; 99.9 | 99.5 |
|  | exact from the third window, %: `total`, `port_use`, `protocols` | 100 | 100 | 100; 100 | 95.0 |
|  | `sizes` | 0 | 100 | 100; 100 | 95.0 |
|  | `site_matrix` | 0 | 88.8 to 100 | 100; 100 | 95.0 |
|  | `top_destinations` | 0 | 0 | **72.2**; **72.2** | 95.0 |
|  | `top_sources` | 0 | 0 | 100; 100 | 95.0 |
|  | `top_source_networks` | 0 | 0 to 27.7 | **83.3**; 100 | 95.0 |
|  | `top_udp_ports` | 0 | 0 | **0**; **0** | 95.0 |
|  | `small_packets` | 66.6 | 94.4 to 100 | 100; 100 | 95.0 |
|  | `network_lost_half` | 66.6 | 62.5 to 88.8 | 100; 100 | 95.0 |
|  | `twice_its_baseline` | 33.3 | 61.1 to 87.5 | **88.8**; 100 | 95.0 |
| surge | exact share, % | 87.5 | 86.0 to 87.5 | **93.4**; **95.8**; **93.2** | 97.0 |
|  | the same, in the surge's ten windows | 81.0 | 79.2 to 82.1 | 89.5; 93.4; 90.1 |  |
|  | the same, for queries that it misses | 99.3 | 98.5 to 99.8 | 100; 100; **99.4** | 99.5 |
|  | attack rows named in their first window, % | 65.1 | 35.5 to 88.5 | **65.2**; **63.4**; **52.1** | 90.0 |
|  | the same, in later windows | 57.4 | 63.4 to 97.5 | **98.8**; 99.6; **78.9** | 99.0 |
|  | entries that cover all keys, after its first window | 174 | 155 to 186 | **17**; **14**; **108** | 0 |
| hostile | exact share, % | 60.2 | 52.6 to 59.0 | **73.4**; **74.3** | 90.0 |
|  | the same, in the surge's windows | 47.2 | 38.4 to 46.0 | 63.3; 65.6 |  |
|  | the same, for queries that it misses | 99.8 | 98.3 to 99.4 | 99.9; 99.8 | 99.0 |
|  | attack rows named, % | 31.9 | 29.0 to 35.6 | **64.7**; **56.8** | 95.0 |
| 1000 | exact share, % | 31.9 | 52.8 | **55.6** | 90.0 |
|  | exact, of all results, % | 73.7 | 80.7 | 80.3 |  |
|  | attack rows named, % | 53.9 | 31.9 | 46.1 |  |
| 1000-wide | exact share, % | – | 81.0 | **69.5** | 98.0 |
|  | attack rows named, % | – | 85.8 | **62.5** | 99.0 |
|  | queries refused | – | 0 | **1** | 0 |

- **In a surge** over 80 results are degraded in its first window, and about 10 in each later one, on seeds 601 and 603.
  There, the network-wide SYN counts are degraded in nearly every window, though they name most victims.
- **A network-wide distinct count names few of a surge's victims:** 5% on seed 603. No such query fires on them on 602.
  On 601 three of them were not scored, which flatters its share named. One of the three gave 43 to 670 rows a window, for 4,000 victims.
- **In `hostile`** new victims come every two windows. About 120 results are then degraded, and 60 in the window after.
- **In `ops`** `top_udp_ports` is admitted `coarse`, so it is never exact.
- **With 1,000 switches** most degraded results are `coarse`. In the wide form most are `throttled`, and the refused query did not fit in the registers.

| runs | results compared with the reference |
|---|---|
| storm, 1000, 1000-wide | All. |
| calm, hostile | The queries that an attack touches, a nominal 5% of the rest, and every degraded result without rows. |
| surge | The same in its ten windows and the next, and all in the others. On 601, not `many_source_ddos_7`, `suddenly_popular_3` and `suddenly_popular_19`. On 602, not window 13. |
| ops | The 500 in all windows. The operator's, less the last two, in two windows on 601 and one on 602. |

A degraded result that was not compared counts as having rows. The surge has 13 such results on 601, and one on 602.

#### What it costs

| 0.4.0 on seed 501 → now on 601 | thousand tuples a second: mean | peak | budget idle while throttled, % | requests a window: million items | MB | CPU seconds a window: all switches | all stream nodes | peak MB: a switch | a stream node |
|---|---|---|---|---|---|---|---|---|---|
| calm | 236 → 220 | 832 → 794 | 88 → – | 6.5 → 6.3 | 54 → 55 | 686 → 670 | 21 → 20 | 119 → 133 | 109 → 116 |
| storm | 241 → 221 | 832 → 797 | 88 → – | 6.6 → 6.3 | 54 → 56 | 657 → 680 | 20 → 21 | 138 → 139 | 111 → 124 |
| ops | 1,327 → 361 | 1,799 → 1,149 | 34 → – | 19.4 → 7.9 | 186 → 72 | 2,200 → 2,139 | 69 → 28 | 215 → 231 | 150 → 153 |
| surge | 786 → 789 | 1,821 → 1,815 | 56 → **33** | 15.1 → 16.0 | 132 → 135 | 1,372 → 1,233 | 36 → 41 | 202 → 238 | 156 → 193 |
| hostile | 886 → 1,091 | 1,836 → 1,823 | 51 → **45** | 14.1 → 18.8 | 130 → 176 | 1,509 → 1,406 | 46 → 56 | 244 → 256 | 130 → 182 |
| 1000 | 1,349 → 1,159 | 1,741 → 1,778 | 33 → **42** | 69.9 → 69.0 | 718 → 721 | 1,273 → 1,246 | 142 → 132 | 154 → 165 | 383 → 417 |
| 1000-wide | 4,968 → 4,891 | 6,783 → 6,850 | 50 → **51** | 150.4 → 146.2 | 1,566 → 1,552 | 1,917 → 1,819 | 659 → 610 | 183 → 208 | 404 → 458 |

The target for the idle budget is under 10%. It is measured from the close of each window with a `throttled` result to the next close,
and a dash means that there was none. A switch's CPU time and memory include its packet generator. Today's runs shared their hosts with each other,
so their CPU times compare only roughly. A planner peaks at about 1 GB, and at 1.6 GB with 1,000 switches.

#### On the Tofino profiles

On `tofino1`, the storm on seed 601 had 113 queries and changes refused. It was 66.7% exact, and named 28.5% of the attack rows, with 281,000 tuples a second.
0.4.0 was 76.0% exact, and named 51.7%, on seed 501. `tofino2` was last measured [on 0.4.0](#release-040).

### On the wall clock

Switches are 80 ms from the rest, over TLS, with `init --pack`, `host` and `collect`, on seed 601. The switches have 25 hosts of 8 cores: 74 at the
full rate, and 40 when there are 1,000. The stream nodes have 32 hosts of 2 cores, or 64 with 1,000 switches. The planners and etcd share 3 of 8.
Times are seconds from a window's close to delivery: the median, p99 and worst. The earlier releases ran on other seeds and hosts,
with clocks that were not set, and with two stream nodes on a host throughout.

| | packets a second | f68aea8 | 0.4.0 | now | target | exact share |
|---|---|---|---|---|---|---|
| storm | 100 million | 0.23, 0.57 | 0.22, 0.57, 4.60 | **0.15**, **0.53**, 1.71 | 0.12, 0.35 | 99.7% |
| storm with faults, 40 windows | 4 billion |  | 0.24, 2.04, 4.64 | 0.16, 0.97, 3.44 |  | 99.7% |
| the surge's windows | 100 million, and the surge | 0.29, 2.54 | 0.25, 2.81, 3.32 | **0.18**, **2.49**, 3.23 | 0.15, 2.0 | 92.9% |
| the same, with the busiest stream host and the leading planner frozen at the peak | the same | 0.29, 2.57, 3.6 | 0.28, 2.82, 4.59 | **0.18**, **2.67**, **3.22** | 0.15, 2.3, 3.0 | 92.1% |
| 1,000 switches, 18 windows | 40 million | 1.34, 4.21 | 0.85, 4.04, 7.99 | 0.37, **3.22**, 4.99 | 0.4, 2.5 | 94.6% |

- **The storm with faults** processed 480 billion packets, and no switch fell behind. One stream node, the leading planner, an etcd member and a switch were
  killed. Two stream hosts were frozen for 15 s and then killed, and a site was cut off for 18 s. The 12 windows that name a switch are left out of the
  exact share. The busiest switch took 3.1 cores. 0.4.0's run had 100 windows; this release has not run that long, nor run the surge at a higher rate.
- **With 1,000 switches** the first window began 45 s after the hosts, 9 s later than planned. The script stopped them at the planned time, which was the close
  of the last window. So 2,016 results of the last two windows were never delivered, and `collect` timed out. In the 18 before, none was late or named a switch.
- **Nearly all results were compared** with the reference. In the second half of the storm with faults, 13 windows were compared only for
  attacked queries and 5% of the rest, and 7 not at all.

These [were measured](delivery-time.md) on the changes of a56855a or shortly before, on seed 501, and not again.

| with 1,000 switches | result |
|---|---|
| The wide form, with two stream nodes on a host | A median of 4.1 s. **6 results were late, every window named healthy switches as missing, and 23% were exact.** The switch hosts' networks were nearly saturated. |
| All of etcd down for 30 s | Results were on time again after 7 s, with 8 cores a member. With 2 cores it took **over 50 s**. |
| The same for 5 minutes | The last held result came after **108 s**. None was lost, but 9,434 of 279,878 named healthy switches as missing. |

| mean cores; most connections, for one process | switch | stream node | planner | etcd member |
|---|---|---|---|---|
| storm, 100 million packets a second | 0.07; 69 | 0.04; 344 | 0.10; 284 | 0.4; 317 |
| 1,000 switches | 0.10; 69 | 0.51; 1,146 | 0.51; 1,090 | not recorded; 325 |

### Earlier comparisons

The most queries that are 98% exact, the comparisons with Sonata, sampling, DuckDB and Flink, the levers, and the speed of the parts were last measured
[on earlier releases](#release-040). [Five other workloads](unseen-workloads.md) show how far these figures carry over.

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

## What a benchmark cost

These costs were measured on 0.4.0 or earlier. Plan for about this much, for each seed:

| full size, 20 windows | the run | its memory | its truth | with `--sample 100` |
|---|---|---|---|---|
| calm | 4 core-hours | 20 GB | 1.5 core-hours | 8 core-hours |
| storm | 4 core-hours | 25 GB | 4.5 core-hours | 8 core-hours |
| surge, hostile | 8 core-hours | 30 GB | 14 core-hours or more | 25 to 35 core-hours |
| ops | 13 core-hours | 35 GB | | the storm's, and 1.3 core-hours a window |
| `kestrel-1000` | 8 core-hours | 150 GB: [a thousand processes](counting-rules.md#memory-with-1000-switches) | | 20 core-hours |

A surge's truth costs far more if a network-wide distinct count has its threshold near the victims' size.
A floor adds 0.6 core-hours. That of `kestrel-1000` needs more than 32 GB.
