# The runs behind the performance page

**Problem.** Every published figure was from 0.5.0 or earlier, and the [short runs of the new build](full-size.md) were not checked against the reference.
Twenty windows of ten scenarios on three seeds would take over a day on 32 cores, and there were two hours.

**Choice.** The storm got its 20 windows, the other full-size scenarios a few windows on one seed, and the small ones three seeds with every result compared.
Scenarios that the last changes should hardly move ran before those changes, so [the page](../docs/reference/performance.md) names three commits. That they hardly moved was not tested at full size.
The reference writes each window as it ends, so it ran under a time limit, and what it had finished was used.

The machine was virtual, with 32 cores of an AMD EPYC and 128 GiB, on a shared host. "With rows" counts a degraded result that has neither rows nor a truth as having rows.
Apart from 4a1f2ea's, no run below that was scored had a wrong, missing, doubled, out-of-order or late result, or named a healthy switch.

## Full size

The mode is `virtual time, live plans`, with all windows counted. The outage has `recorded plans` and the storm's windows, whose pins may flatter it.

```sh
printf 'base = "%s/scenarios/kestrel-mixed.toml"\nseed = 952\nwindows = 4\nsurge.start_window = 1\n' "$PWD" > s.toml
build/rig run --scenario s.toml --plans live --most-drift 0 --cache recording --out results.jsonl --stats stats.json
timeout 240 build/needlepoint reference --scenario s.toml --sample 5 > truth.jsonl
build/needlepoint check results.jsonl --scenario s.toml --truth truth.jsonl --stats stats.json
```

| scenario, commit, seed | windows | exact | with rows | attack rows named | thousand tuples a second: mean, peak | requests a window, MB | stream CPU a window, s | virtual delivery: p50, p99, worst, s | the run, s |
|---|---|---|---|---|---|---|---|---|---|
| storm, c54366f8, 950 | 20 | 9,994 of 9,994 | 1,424 of 1,424 | 21 of 21 | 215, 796 | 27 | 3.4 | 0.13, 0.58, 1.26 | 696 |
| outage, c54366f8, 950 | 20 | 31 of 9,994 | scored apart | 21 of 21 | 210, 731 | 25 | 3.1 | 0.13, 2.02, 2.04 | 35 |
| mixed, c54366f8, 952 | 4 | 1,975 of 1,999 | 293 of 312 | 14,661 of 14,689 | 890, 1,746 | 159 | 22.4 | 0.19, 1.34, 3.48 | 368 |
| ops, c54366f8, 950 | 3 | 1,532 of 1,541 | 237 of 246 | 3 of 3 | 674, 1,564 | 65 | 8.3 | 0.12, 1.28, 4.00 | 311 |
| surge, 54cd9bac, 974 | 5 | 2,455 of 2,499 | 602 of 646 | 66,967 of 67,360 | 992, 1,788 | 92 | 16.3 | 0.20, 2.44, 3.94 | 418 |
| hostile, 54cd9bac, 976 | 4 | 1,866 of 1,999 | 495 of 604 | 28,804 of 33,130 | 1,156, 1,803 | 118 | 16.9 | 0.27, 2.85, 4.02 | 337 |
| 1000, 54cd9bac, 975 | 4 | 6,401 of 7,999 | 668 of 2,058 | 15 of 28 | 1,653, 1,862 | 581 | 60.7 | 1.08, 4.00, 4.22 | 314 |
| calm, 54cd9bac, 978 | 2 | 999 of 1,000 | 140 of 141 | | 276, 891 | 45 | 5.5 | 0.17, 0.70, 1.91 | 77 |

- No node took in more than 29,825 tuples in a second. Its share is 31,250.
- The outage raised two suspected alerts, both in results without a truth.
- In mixed, the flood's first window was 67 of 78 exact, and the next two 78 of 82 and 80 of 84. There were 47 entries that cover all keys outside that first window.
  Only 1,804 of its 13,880 victims had an alert of their own.
- No query was refused. The degraded results with neither rows nor a truth were 8 in mixed, 6 in ops, 22 in surge, 31 in hostile, 1,085 in 1000 and 1 in calm.
- In the runs of 54cd9bac the reference ran beside the rig, at a lower priority. In surge and hostile, the eight kinds with a `distinct` had a reference of their own. In 12 minutes it finished no flood window of surge, and one of hostile.
- The surge's flood windows were 124 of 161, 133 of 135, 131 of 135 and 137 of 138 exact. Hostile's were 138 of 171, 142 of 162 and 142 of 198.
- The worst kinds were `superspreader` in surge (0 of 18), `port_scan` in hostile and mixed (0 of 2), and four kinds of distinct count in 1000 (0 of 582).
- In 1000, `coarse` was given as a reason 1,001 times, and `throttled` 595 times.

## Against cb84b82 and 4a1f2ea

The page has each seed's figures. Up to nine workloads ran side by side, so their wall times mean little. 54cd9bac's reference and `check` scored all three commits.

| seeds 971; 972; 973 | cb84b82 | 54cd9bac |
|---|---|---|
| refusals in ops, surge and hostile together | 3; 1; 2 | 0; 0; 0 |
| CPU seconds of `small-storm` | 43; 42; 41 | 52; 56; 48 |
| CPU seconds of `small-surge` | 81; 72; 75 | 99; 88; 91 |
| surge: entries that cover all keys, after its first window | 15; 10; 17 | 13; 9; 17 |
| ops: the drawn queries' exact results with rows, of 434; 294; 333 | 410; 285; 309 | 432; 291; 315 |
| ops: exact windows of `site_matrix`, of 18 | 17; 18; 18 | 0; 6; 11 |
| the same for `sizes` | 18; 18; 18 | 18; 13; 11 |
| the same for `small_packets` | 10; 8; 7 | 3; 5; 8 |
| the same for `top_udp_ports` | 16; 17; 8 | 18; 18; 18 |
| `switch_bench` on `kestrel-calm`, one worker: the range of nine windows | 18.5 to 20.7 | 17.0 to 18.4 |
| `small-outage`: victims at twice the threshold that were alerted in time, by the truth | | 12 of 13; 6 of 6; 10 of 10 |
| `small-outage`: false suspected alerts | | 0 of 5; 0 of 1; 0 of 6 |

Three of the operator's top lists and both trends were exact in at most 4 windows of 18 on either commit. The causes of the losses in CPU time and in ops were not looked for.

In each of 4a1f2ea's nine runs, `check` called 399 or 400 results wrong. Only the first fault of each was kept, and it was that the labels are not the query's.
The count equals the reports' share of the results, and reports have since gained the label `alerts`, so that is probably all of it.
It took 7,371, 3,436 and 3,073 tuples a second in calm, 6,020, 3,550 and 6,691 in the storm, and 19,482, 17,762 and 16,070 in the surge.

## Other runs of 5b84637e

Small scenarios without query changes, as real processes, unpaced, for 20 windows, with every result compared. Cells are seeds 961; 962; 963.

| scenario | exact, with rows | attack rows named | tuples a second |
|---|---|---|---|
| calm | 210 of 210; 315 of 315; 253 of 253 | | 3,439; 2,434; 4,562 |
| storm | 268 of 272; 383 of 385; 357 of 357 | 54 of 58; 79 of 81; 1,119 of 1,119 | 4,380; 3,213; 5,486 |
| surge | 363 of 390; 476 of 501; 458 of 480 | 25,437 of 33,546; 17,984 of 25,546; 28,007 of 35,640 | 15,847; 14,980; 16,068 |

In the page's comparison of plans, the exact shares with rows were 1,251 of 1,252 by default and on `tofino2`, and 1,046 of 1,730 on `tofino1`, whose refused queries count against it.
Of 80 attack rows, the first two named all, `tofino1` 59 and `sonata` 21. On the 187 common queries, as real processes, the default took 14,697 tuples a second and `sonata` 36,811.

Three comparisons are less favourable than [they were](earlier-figures.md#speed-of-the-parts). The machines differ, and the causes were not looked for.

| | earlier | now |
|---|---|---|
| `sonata`'s tuples on the common queries; the earlier run was at the full rate, under older counting rules | 11.6× | 2.5× |
| against DuckDB: 500 queries; single queries under 2× | 16×; 4 of 16 | 12.5×; 10 of 16 |
| against Flink on the switches' sums: sum; join | 4.7×; 3.3× | 1.5×; 1.7× |

## Long outages

c54366f8 on the rig, with live plans and all 100 windows counted and compared, on one core of a Xeon. The outage's alerts are timed against the storm's, with `check --baseline`.

| seed | `small-storm`: exact, with rows | victims alerted: storm; outage | at twice the threshold, in time | false suspected alerts | worst seconds to an alert: storm; outage |
|---|---|---|---|---|---|
| 964 | 1,594 of 1,604 | 56; 56 of 56 | 34 of 34 | 0 of 17 | 4.2; 2.0 |
| 965 | 1,607 of 1,609 | 62; 60 of 63 | 43 of 44 | 0 of 15 | 4.2; 3.1 |
| 966 | 1,688 of 1,697 | 55; 55 of 57 | 30 of 30 | 0 of 16 | 3.3; 24.1 |

## Runs that gave nothing, and wrong guesses

- **That four queries would make `kestrel-customers` cheap.** Twenty windows on seed 951 did not end in 560 s, and the rig writes its statistics only at the end. Its reference finished no window in 200 s, and used only 7 cores.
- **That a storm's truth takes 25 s a window.** It took about 40. The truth of ten of the operator's queries did not finish one window in 131 s.
- The first three sets of 4a1f2ea, on seeds 961 to 963, were not scored: `check --stats` rejects that commit's statistics, and the script had been tried only on the new build.
- Three pairs of 200 windows of `small-storm` and `small-outage` were given 110 s each, and did not end. The runs of 100 windows replaced them.

## Details as built in 0.8.0

### Benchmarks

| suite | measures |
|---|---|
| `targets` | Calm, storm, surge, ops and hostile, each figure beside its target, tuples as a multiple of the floor, and the queries and windows that missed |
| `kestrel-1000`, `tofino` | The storm with five times the switches and four times the queries, also with five times the stream nodes; on the two Tofino profiles |
| `baselines` | The five textbook planners on one switch and on 20: with limits lifted, on light traffic, and with the real limits |
| `sonata` | Queries that each planner admits, then tuples on those that both admit, also as a multiple of the floor |
| `older` | The same against another build, given with `--older PROGRAM`. It must generate the same packets, as commit 4a1f2ea does. |
| `sampling` | Attacks found, false alarms and time to name the victim, by kind and size of attack |
| `levers` | The storm with each lever off alone, and with all off |
| `shapes` | One switch, flat traffic, thresholds × 0.1 and no training, each with `sonata` too |
| `scaling` | 25 to 1,000 switches and 50 to 2,000 queries, at 10⁸ packets a second, with plots. The small size takes the first three steps. |
| `commands` | Each command's time and peak memory, on a small and a 10× input |
| `captures` | The CPU time to replay a two-way capture, beside nfdump and beside reading the file. It needs 13 GB of disk. |
| `live` | A live switch's rate and CPU time on a veth pair, beside a bare reader, and FastNetMon if it is installed. It needs root. |

`bench/sflow_rate.py` gives the samples that a switch takes in a second of CPU time, beside sfcapd and sfacctd. It needs root, and the target `sflow_link`.

These are the costs of one full-size window on the rig, with 32 cores. They are from commits c54366f8 and 54cd9bac, and include each run's start.

| scenario | the run | its memory | its truth, with `--sample 5` |
|---|---|---|---|
| storm | 35 s | 15 GB | about 40 s |
| outage, from the storm's recording | 2 s | 16 GB | the storm's |
| surge, hostile | 84 s | 21 to 24 GB | minutes, most of them for distinct counts |
| 1000 | 79 s | 74 GB | not timed alone |
| mixed | 92 s | 21 GB | about 2 minutes |
| ops | 104 s | 19 GB | the storm's, and over 2 minutes for the operator's queries |

A surge's truth costs far more if a network-wide distinct count has its threshold near the victims' size.
Separate processes need more memory than the rig: [150 GB for 1,000 switches](counting-rules.md#memory-with-1000-switches), when it was last measured, on 0.4.0 or earlier.

### Time to detect

```sh
bench/detect.py                                        # about 4 minutes, as root
bench/detect.py --setups needlepoint:1 fastnetmon:1    # other windows, and other averaging times
```

It sends floods of 1.5, 5 and 50 times a threshold through a veth pair, and times each from its first packet to its webhook. If Debian's `fastnetmon` is installed, that takes turns with Needlepoint on the same floods.
The exit status is 1 if a median at the defaults is over 0.25 s later than the moment at which the threshold is passed, or over half of FastNetMon's.

### The control path

```sh
bench/control_path.py kestrel-storm              # 200 switches take about 7 cores
bench/control_path.py kestrel-1000 --speed 0.2   # 60 GB; full speed would take about 90 cores
```

It starts all of a scenario's processes on this machine and on the wall clock, but with 2 million
packets a second in all, and at most 2 million destinations. It prints each role's CPU time for a steady
window, and the delay from a window's close to its results. It does not check the answers.

### One switch

```sh
bench/one_switch.py kestrel-storm --cores 0 1                  # the rest needs about six more
bench/one_switch.py kestrel-storm --cores 0 1 --steal 0.333 --windows 103 --set stream.nodes=8
```

It runs one switch of the scenario's mean load on those cores, with all the queries and stream nodes. It prints the switch's CPU time and memory, and how soon it seals and answers.
With `--steal`, which needs root, another process takes that share of each core, in random turns of 0.1 s. Answers are not checked, and one switch has more to answer than one of many.

`bench/table_edit.py` times edits of one row of a table, on a cluster that is up.

### An outage of the store

```sh
bench/store_outage.py                # about 7 minutes
```

It runs 2,000 light queries on 64 stream nodes, with two cores for each member of etcd, and prints each role's CPU use and the delivery times.
It then kills all of etcd for five minutes, and times how long it takes until a whole window again reaches a client on time.
The exit status is 1 if a result is missing, doubled, out of order or degraded.
