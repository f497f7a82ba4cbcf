# The main job at full size a third time, and 2,000 switches

## The questions

[The last run](second-run-on-many-hosts.md) left a typical result at 5.6 times its limit, and had too few hosts for 1,000 switches. Since then a packet, a switch's fixed work and a tuple have become cheaper.

1. Is the storm exact again on a new seed, and what does a result wait for now? Do slow switches cost exactness?
2. Does a surge hold when its busiest stream host and the leading planner are lost at its peak?
3. Do 1,000 and 2,000 switches hold in real time on twice the hosts?
4. Do the promises hold on separate machines through a power loss and a cut site?
5. Are the storm with half of its switches sampled, and 10,000 customers, right at the full packet rate? These need no more than one machine of 32 idle cores.

## The answer

**The storm's typical result took 0.24 s, which is four times the limit.** It was 0.34 s, and 2.4 s in 0.7.0. No switch gave up a window in the first five runs, so slow switches and a surge at 40% of the rate are now about as exact as their targets ask.
**1,000 switches were on time, but short of tuples. 2,000 did not hold.**

Commit f1ad4f35 ran each scenario once, one after another, on shared Zen 4 hosts of eight cores, none of which was left out. Switches were 80 ms away, over TLS, and clocks were first set to one host's. The hosts that were added for the last two were not asked for their kind.
Nothing was tuned on these seeds, and all windows are scored. The reference gave three windows of each run, for the queries that an attack touches and 5% of the rest. A share with rows is a lower bound, as other windows' degraded results count as having rows. The runs took 440 core-hours.

| | storm | slow | surge | surge with losses | tier1-1000 | tier1-2000 |
|---|---|---|---|---|---|---|
| seed; windows | 7511; 24 | 7512; 24 | 7513; 20 | 7513; 20 | 7514; 20 | 7515; 20 |
| share of the packet rate | all | all | **40%** | **40%** | all | all |
| hosts of switches; of stream nodes | 96; 16 | 96; 16 | 96; 16 | 96; 16 | 192; 32 | 192; 32 |
| exact, of all results | 99.8% | 99.9% | 99.2% | 98.7% | 95.6% | 16.3%, and then 39.7% complete |
| of those with rows | 99.3% | 99.5% | 96.1% | 94.1% | 76.6% | 1.1% |
| the target for the lower of those | 99.5% | 99% | 96% | 95% | 98% | 95% |
| at the client, ms: typical; slowest 1% | 242; 803 | 2,606; 2,935 | 475; 2,427 | 936; 2,870 | 1,150; 3,809 | 3,658; 5,493 |
| median seconds to a certain alert | 0.09 | 0.55 | | | 1.70 | most had none |
| the switches' cores | 205 | 217 | 166 | 166 | 428 | 546 |
| the stream nodes' cores | 4.5 | 6.3 | 11.2 | 10.3 | 45.6 | 79.5 |
| tuples in the busiest second, millions | 0.92 | 0.89 | 1.72 | 1.54 | 8.02 | 14.23 |
| results compared | 163 | 150 | 279 | 279 | 617 | 598 |
| wrong, missing, doubled or out of order | 0 | 0 | 0 | 0 | 0 | 0 |
| late; queries refused | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | **46; 5** |
| results that name a healthy switch | 0 | 0 | 0 | 0 | 0 | **12,030** |

The losses were the leading planner, and the stream host that had been busiest in the run before. Both were frozen in window 8, the fourth of the surge, and stayed so.

**How much of the gain is the code's is not known.** A packet took 51 ns where it took 60, but single switches show only a few percent from the changes to the pipeline, and the hosts' luck differs. The stream hosts also had eight cores in place of six, and tier1-1000 had twice the hosts.

## What stands in the way

1. **The storm: the last seal, and what follows it.** The last of 200 switches sealed after 98 ms in the median window, on a host that had lost 22 to 59% of its time. Its answer takes about 90 ms more to be read and to arrive, and computing and the commit take 40. With no late seal at all that leaves about 0.14 s, which is still over the target.
2. **The storm's slowest 1%** took 4.4 rounds. The budget is now only a sixth of their time.
3. **The surge's hottest switch** filled its host at 40% of the rate, and sealed up to 2.2 s late in the second run. The full rate needs about two and a half such hosts for one process.
4. **tier1-1000 lacks tuples.** Of its 1,756 degraded results, 1,593 were `throttled`, and 1,100 were of three kinds of distinct count. The nodes took 5.2 million a second of 10, so they cannot use it all in time. They took 137 s of CPU a window, against a target of 60, and over half of their hosts' busy time was in the kernel.
5. **tier1-2000 lacks time on the stream nodes.** Half of the first answers were in only after 0.6 s, though half of the switches had sealed after 28 ms. A switch that is 2 s slow then leaves too little for further rounds. In the first eight windows, 5,518 results said only `deadline`, and 6,828 named switches.
   The nodes averaged 0.62 of a core each, so we infer that each one's own thread is full in the first second. It was not profiled. Admission refused five queries, as it counts one core for each node.
6. **Alerts with a slow switch.** Counts and sums came 0.89 s before the close. Three with distinct counts took 0.41 to 0.85 s, as those have no digests and need several rounds. The other three, of `syn_flood` and `suddenly_popular`, took 2.7 s. The slow switch could refute such a row, so it cannot be certain sooner.
7. **Victims at five times their threshold** took 0.51 s from their first packet in the storm, which had two. In the surge, 128 took 1.61 s, against a target of 1.

## A wrong step

The first surge was meant to have the losses. We cut the hosts off by hand, and that came after its end. It then served as the run without them, and the second had the hosts freeze their own processes at a set time.

## On one borrowed machine

These ran on 32 idle Zen 4 cores, with commit 80f0af72 unless another is named. Several ran at once, on separate cores.

| what | outcome |
|---|---|
| The storm with every other switch sampled at 1 in 1,000, at the full rate: 43e623de, unpaced, seed 902, 14 windows | 252,000 tuples a second, and 953,000 at the peak. Of 6,996 results, 6,079 were compared and none was wrong. It found a flood of fragments after 2.2 s and one of incomplete flows after 3.7 s. It missed a DNS tunnel, and a reflection at under twice its threshold. There was no false alarm. |
| `bench/sflow_rate.py`, three alternate runs | 1.44, 1.51 and 1.52 million samples a CPU-second, against sfcapd's 0.76, 0.89 and 0.75. That is 1.9, 1.7 and 2.0 times. With the stock queries it is 1.6 to 1.7 times. |
| `alerts_bench 1000 45` on eight cores, twice | With a million open alerts, another query's alert took at most 0.15 s. In the window in which the leader stopped it took 2.3 and 1.7 s, and in the first run the million then lagged by up to five windows. |
| `open_alerts_delay_all` of the overload scripts, on two Zen 5 cores, at 68ada2be | It exited with 0. On our own machine beside a build it could not judge, as the results were late too. |
| `bench/one_switch.py` on four cores against 0.7.0, alternately: wall clock, seeds 832 to 834, answers not checked | CPU-seconds a window in `kestrel-calm`: 8.3, 7.6, 8.7 against 4.9, 4.1, 4.3, or 1.7 to 2.0 times less. In a surge from 5 million packets a second: 9.1, 7.9, 8.6 against 5.3, 3.8, 4.4, or 1.7 to 2.1. In `tier1-1000`: 4.8, 5.2, 4.7 against 2.1, 2.0, 2.2, or 2.1 to 2.5. |
| The same with a third of two cores stolen: the storm, seed 831, 100 windows | No window was given up, but it sealed after 0.26 s at the median and **2.7 s** at worst. A window took 3.6 s of CPU, of the 4 that were left. The earlier 0.28 s was on Zen 5, where it took 2.7. |
| New simulator seeds: 1,000 plain, 1,000 mixed, 1,500 with slow switches | 0, 3 and 14 failed. One was a mistake of the reference, and two [a wrong list of partial switches](bugs/abridged-part-hides-partial.md). Both are fixed. [The rest](bugs/slow-seeds-name-a-switch.md) name a healthy switch or are throttled. |

[The independent check](third-independent-check.md) has the record with a power loss and a cut site.

## 10,000 customers

`kestrel-customers` ran at full size on the rig, in virtual time with live plans and no slow switch: commit 68ada2be, seed 1501, 21 windows. The three short queries were compared with the reference in three windows, and none was wrong.

| query | results that were exact | customers with no affected key | rows named at 1.2 times their limit |
|---|---|---|---|
| `syn` | 21 of 21 | 100% | 126 of 126 |
| `amplification` | 20 of 21 | **95.2%** | 1,132 of 1,132 |
| `sources` | 0 of 21 | **80.4%** | 3 of 3, and 255 of 338 rows of unknown size |
| `usage` | 1 of 1, **not compared** | 100% | |

The target by customer is 99%. **We had estimated 95% for `sources`, from runs of four windows.** It has 9 to 118 affected entries in 17 of the windows. In windows 12, 15, 17 and 19 it has entries that cover all keys, and each such window costs every customer.
Only the last of those is the one in which the sum is due, where `amplification` lost its result too. The other three were not traced. An entry that covers only its own slice's customers would lose far fewer.

The reference took 41 core-minutes for a window of the short queries. With the sum, it had written nothing after 14 minutes and used only 7 of 32 cores, so we gave that up.

## The storm in full

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 12 | 12 | 2.53 | 5.39 | 0.09 | 3.60 |
| of counts and sums | 6 | 6 | 2.50 | 5.02 | -0.29 | -0.18 |
| of those, at 5 times the threshold or more | 2 | 2 | 0.51 | 0.78 | -1.31 | -0.28 |
| of other queries | 6 | 6 | 2.73 | 5.39 | 0.81 | 3.60 |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 11 | 29 | 98 | 193 |
| runs have their first answers | 187 | 216 | 700 | 1,216 |
| results are computed | 207 | 388 | 1,199 | 3,515 |
| results are committed | 231 | 396 | 1,208 | 3,520 |
| stream nodes have committed all theirs | 417 | 706 | 1,208 | 3,520 |
| results are at the client | 225 | 397 | 1,206 | 3,523 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 0 |
| first half | 85 | 95 |
| later halves | 1 | 325 |
| other halves | 120 | 314 |
| slow switches | 1 | 0 |
| budget | 0 | 183 |
| turn | 0 | 44 |
| computing | 15 | 80 |
| parts | 0 | 13 |
| earlier result | 0 | 0 |
| commit | 25 | 18 |
| in all | 248 | 1,073 |
| rounds | 1.0 | 4.4 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 28% | 6% | 0% | 9% | 57% |
| stream | 16 of 16 | 128 | 8% | 11% | 0% | 11% | 70% |
| planner | 3 of 3 | 24 | 4% | 5% | 0% | 11% | 79% |
| etcd | 3 of 3 | 12 | 9% | 15% | 5% | 3% | 68% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 99.8% | 546 | switch-005 on node118 | 141 | 1.78× | – | 56% | 12% | 0 |
| 1 | 100.0% | 263 | switch-035 on node126 | 126 | 1.69× | 1.25× | 30% | 33% | 0 |
| 2 | 100.0% | 208 | switch-084 on node74 | 90 | 1.21× | 1.43× | 36% | 25% | 0 |
| 3 | 99.8% | 202 | switch-142 on node96 | 97 | 1.01× | 1.49× | 40% | 18% | 0 |
| 4 | 99.8% | 242 | switch-005 on node118 | 138 | 1.78× | 1.28× | 54% | 15% | 0 |
| 5 | 99.5% | 200 | switch-186 on node101 | 93 | 1.98× | 1.19× | 50% | 23% | 0 |
| 6 | 100.0% | 244 | switch-005 on node118 | 120 | 1.78× | 1.24× | 56% | 12% | 0 |
| 7 | 100.0% | 201 | switch-027 on node64 | 86 | 1.32× | 1.10× | 22% | 48% | 0 |
| 8 | 99.7% | 304 | switch-001 on node89 | 122 | 1.07× | 1.31× | 57% | 8% | 0 |
| 9 | 99.8% | 214 | switch-149 on node73 | 98 | 1.22× | 1.30× | 35% | 34% | 0 |
| 10 | 99.8% | 192 | switch-005 on node118 | 78 | 1.78× | 1.21× | 53% | 16% | 0 |
| 11 | 100.0% | 202 | switch-001 on node89 | 91 | 1.07× | 1.28× | 56% | 11% | 0 |
| 12 | 100.0% | 218 | switch-133 on node89 | 95 | 0.87× | 1.33× | 57% | 11% | 0 |
| 13 | 100.0% | 282 | switch-005 on node118 | 142 | 1.78× | 1.22× | 56% | 14% | 0 |
| 14 | 100.0% | 303 | switch-001 on node89 | 103 | 1.07× | 1.31× | 55% | 10% | 0 |
| 15 | 100.0% | 225 | switch-133 on node89 | 109 | 0.87× | 1.36× | 57% | 9% | 0 |
| 16 | 100.0% | 268 | switch-186 on node101 | 133 | 1.98× | 1.18× | 56% | 18% | 0 |
| 17 | 100.0% | 223 | switch-084 on node74 | 87 | 1.21× | 1.53× | 41% | 21% | 0 |
| 18 | 100.0% | 194 | switch-165 on node113 | 84 | 1.84× | 1.47× | 37% | 22% | 0 |
| 19 | 99.8% | 227 | switch-033 on node72 | 121 | 1.23× | 1.31× | 59% | 14% | 0 |
| 20 | 99.5% | 299 | switch-038 on node73 | 193 | 0.75× | 1.53× | 36% | 31% | 0 |
| 21 | 99.8% | 255 | switch-084 on node74 | 93 | 1.21× | 1.45× | 38% | 25% | 0 |
| 22 | 100.0% | 183 | switch-186 on node101 | 72 | 1.98× | 1.14× | 56% | 18% | 0 |
| 23 | 100.0% | 184 | switch-165 on node113 | 78 | 1.84× | 1.44× | 28% | 30% | 0 |

## Slow switches

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 10 | 10 | 2.96 | 4.78 | 0.55 | 2.77 |
| of counts and sums | 4 | 4 | 1.91 | 2.25 | -0.89 | -0.06 |
| of those, at 5 times the threshold or more | 0 | 0 | – | – | – | – |
| of other queries | 6 | 6 | 4.02 | 4.78 | 1.77 | 2.77 |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 11 | 30 | 2,418 | 2,447 |
| runs have their first answers | 2,567 | 2,580 | 2,605 | 2,677 |
| results are computed | 2,576 | 2,728 | 3,008 | 3,453 |
| results are committed | 2,599 | 2,757 | 3,031 | 3,459 |
| stream nodes have committed all theirs | 2,775 | 2,902 | 3,031 | 3,459 |
| results are at the client | 2,604 | 2,754 | 3,020 | 3,464 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 0 |
| first half | 80 | 104 |
| later halves | 8 | 416 |
| other halves | 120 | 310 |
| slow switches | 2,369 | 1,990 |
| budget | 0 | 24 |
| turn | 1 | 20 |
| computing | 4 | 92 |
| parts | 0 | 19 |
| earlier result | 0 | 0 |
| commit | 26 | 56 |
| in all | 2,607 | 3,030 |
| rounds | 1.1 | 4.4 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 26% | 3% | 0% | 7% | 64% |
| stream | 16 of 16 | 128 | 4% | 9% | 0% | 9% | 77% |
| planner | 3 of 3 | 24 | 3% | 4% | 0% | 9% | 84% |
| etcd | 3 of 3 | 12 | 6% | 9% | 1% | 2% | 82% |

## The surge with losses

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 12,762 | 6,238 | inf | inf | inf | inf |
| of counts and sums | 129 | 129 | 1.60 | 3.54 | -1.40 | 0.54 |
| of those, at 5 times the threshold or more | 128 | 128 | 1.60 | 3.54 | -1.40 | 0.54 |
| of other queries | 12,633 | 6,109 | inf | inf | inf | inf |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 10 | 23 | 662 | 2,179 |
| runs have their first answers | 1,034 | 1,153 | 2,216 | 3,837 |
| results are computed | 1,079 | 1,415 | 3,175 | 4,120 |
| results are committed | 1,084 | 1,421 | 3,181 | 4,134 |
| stream nodes have committed all theirs | 1,421 | 2,488 | 3,181 | 4,134 |
| results are at the client | 1,097 | 1,419 | 3,187 | 4,133 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 1 | 106 |
| first half | 79 | 82 |
| later halves | 106 | 271 |
| other halves | 234 | 286 |
| slow switches | 438 | 775 |
| budget | 14 | 974 |
| turn | 17 | 110 |
| computing | 15 | 33 |
| parts | 1 | 572 |
| earlier result | 0 | 0 |
| commit | 13 | 13 |
| in all | 918 | 3,223 |
| rounds | 2.1 | 4.0 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 25% | 6% | 0% | 6% | 62% |
| stream | 16 of 16 | 128 | 10% | 14% | 0% | 6% | 70% |
| planner | 3 of 3 | 24 | 3% | 5% | 0% | 4% | 88% |
| etcd | 3 of 3 | 12 | 8% | 13% | 2% | 6% | 71% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 100.0% | 439 | switch-147 on node74 | 110 | 1.37× | – | 49% | 22% | 0 |
| 1 | 100.0% | 267 | switch-147 on node74 | 115 | 1.37× | 1.83× | 41% | 27% | 0 |
| 2 | 100.0% | 171 | switch-014 on node113 | 72 | 0.65× | 3.01× | 33% | 53% | 0 |
| 3 | 99.8% | 238 | switch-147 on node74 | 91 | 1.37× | 2.07× | 48% | 21% | 0 |
| 4 | 99.8% | 286 | switch-147 on node74 | 114 | 1.37× | 1.84× | 49% | 22% | 0 |
| 5 | 93.3% | 1,097 | switch-014 on node113 | 662 | 3.30× | 1.86× | 18% | 6% | 0 |
| 6 | 98.6% | 1,535 | switch-014 on node113 | 1,172 | 3.30× | 1.68× | 18% | 5% | 0 |
| 7 | 99.2% | 1,820 | switch-014 on node113 | 1,448 | 3.30× | 1.64× | 16% | 7% | 0 |
| 8 | 97.3% | 1,901 | switch-014 on node113 | 1,545 | 3.30× | 1.62× | 15% | 7% | 0 |
| 9 | 98.2% | 1,743 | switch-014 on node113 | 1,424 | 3.30× | 1.62× | 12% | 5% | 0 |
| 10 | 97.8% | 2,130 | switch-014 on node113 | 1,771 | 3.30× | 1.72× | 18% | 6% | 0 |
| 11 | 98.1% | 2,498 | switch-014 on node113 | 2,007 | 3.30× | 1.67× | 21% | 5% | 0 |
| 12 | 98.2% | 2,631 | switch-014 on node113 | 2,179 | 3.30× | 1.70× | 19% | 6% | 0 |
| 13 | 97.6% | 2,127 | switch-014 on node113 | 1,794 | 3.30× | 1.55× | 11% | 6% | 0 |
| 14 | 98.1% | 1,967 | switch-014 on node113 | 1,547 | 3.30× | 1.58× | 8% | 6% | 0 |
| 15 | 100.0% | 288 | switch-147 on node74 | 82 | 1.37× | 1.60× | 44% | 21% | 0 |
| 16 | 100.0% | 200 | switch-095 on node92 | 63 | 1.18× | 1.42× | 41% | 32% | 0 |
| 17 | 99.7% | 170 | switch-147 on node74 | 51 | 1.37× | 1.76× | 29% | 40% | 0 |
| 18 | 99.8% | 252 | switch-147 on node74 | 108 | 1.37× | 1.99× | 40% | 27% | 0 |
| 19 | 99.6% | 191 | switch-147 on node74 | 74 | 1.37× | 1.88× | 43% | 26% | 0 |

## 1,000 switches

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 30 | 30 | 6.41 | 13.00 | 1.70 | 11.60 |
| of counts and sums | 9 | 9 | 1.84 | 5.21 | 0.80 | 3.22 |
| of those, at 5 times the threshold or more | 6 | 6 | 1.54 | 5.21 | 0.78 | 3.22 |
| of other queries | 21 | 21 | 8.07 | 13.00 | 2.50 | 11.60 |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 18 | 33 | 387 | 837 |
| runs have their first answers | 902 | 1,837 | 3,847 | 5,367 |
| results are computed | 993 | 2,329 | 4,302 | 5,402 |
| results are committed | 1,032 | 2,397 | 4,614 | 5,543 |
| stream nodes have committed all theirs | 3,521 | 4,002 | 4,614 | 5,543 |
| results are at the client | 1,034 | 2,361 | 4,463 | 5,427 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 2 | 888 |
| first half | 165 | 253 |
| later halves | 56 | 183 |
| other halves | 492 | 658 |
| slow switches | 288 | 2 |
| budget | 46 | 761 |
| turn | 6 | 11 |
| computing | 49 | 905 |
| parts | 0 | 326 |
| earlier result | 0 | 0 |
| commit | 64 | 313 |
| in all | 1,169 | 4,299 |
| rounds | 1.4 | 1.8 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 192 of 192 | 1,536 | 25% | 11% | 0% | 7% | 57% |
| stream | 32 of 32 | 256 | 17% | 23% | 0% | 7% | 53% |
| planner | 3 of 3 | 24 | 9% | 11% | 0% | 11% | 68% |
| etcd | 3 of 3 | 12 | 15% | 21% | 5% | 5% | 55% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 84.3% | 1,330 | switch-0165 on node118 | 232 | 0.76× | – | 60% | 11% | 0 |
| 1 | 89.9% | 1,440 | switch-0950 on node195 | 274 | 0.94× | 1.36× | 51% | 12% | 0 |
| 2 | 95.5% | 909 | switch-0858 on node176 | 321 | 1.85× | 1.13× | 54% | 8% | 0 |
| 3 | 97.3% | 634 | switch-0097 on node221 | 118 | 1.36× | 1.08× | 45% | 17% | 0 |
| 4 | 97.3% | 587 | switch-0691 on node80 | 119 | 0.30× | 2.37× | 50% | 9% | 0 |
| 5 | 96.4% | 1,323 | switch-0575 on node118 | 709 | 1.95× | 1.19× | 65% | 6% | 0 |
| 6 | 96.5% | 593 | switch-0372 on node80 | 197 | 0.54× | 1.69× | 44% | 15% | 0 |
| 7 | 96.3% | 786 | switch-0740 on node46 | 387 | 1.67× | 1.48× | 42% | 11% | 0 |
| 8 | 96.9% | 571 | switch-0950 on node195 | 139 | 0.94× | 1.36× | 48% | 14% | 0 |
| 9 | 96.3% | 563 | switch-0740 on node46 | 193 | 1.67× | 1.40× | 40% | 13% | 0 |
| 10 | 97.1% | 778 | switch-0575 on node118 | 277 | 1.95× | 1.09× | 58% | 10% | 0 |
| 11 | 96.3% | 1,093 | switch-0090 on node92 | 705 | 1.57× | 1.26× | 51% | 5% | 0 |
| 12 | 96.3% | 1,233 | switch-0914 on node74 | 705 | 1.50× | 1.71× | 55% | 8% | 0 |
| 13 | 96.6% | 1,034 | switch-0914 on node74 | 275 | 1.50× | 1.27× | 53% | 6% | 0 |
| 14 | 96.1% | 1,043 | switch-0914 on node74 | 573 | 1.50× | 1.46× | 61% | 5% | 0 |
| 15 | 96.7% | 1,512 | switch-0914 on node74 | 672 | 1.50× | 1.33× | 62% | 4% | 0 |
| 16 | 95.5% | 1,009 | switch-0914 on node74 | 563 | 1.50× | 1.29× | 61% | 5% | 0 |
| 17 | 95.9% | 963 | switch-0914 on node74 | 498 | 1.50× | 1.36× | 62% | 5% | 0 |
| 18 | 95.8% | 1,324 | switch-0002 on node74 | 801 | 1.61× | 1.41× | 61% | 5% | 0 |
| 19 | 98.5% | 1,408 | switch-0002 on node74 | 837 | 1.61× | 1.31× | 64% | 6% | 0 |

## 2,000 switches

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 31 | 12 | inf | inf | inf | inf |
| of counts and sums | 9 | 9 | 1.94 | 8.70 | -0.36 | 4.04 |
| of those, at 5 times the threshold or more | 6 | 6 | 1.57 | 4.32 | -0.19 | 4.04 |
| of other queries | 22 | 3 | inf | inf | inf | inf |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 28 | 49 | 2,031 | 2,785 |
| runs have their first answers | 2,847 | 3,476 | 4,697 | 5,378 |
| results are computed | 3,560 | 4,225 | 5,882 | 6,102 |
| results are committed | 3,708 | 4,424 | 6,172 | 6,701 |
| stream nodes have committed all theirs | 3,982 | 5,169 | 6,172 | 6,701 |
| results are at the client | 3,651 | 4,415 | 6,123 | 8,596 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 91 | 1,297 |
| first half | 623 | 784 |
| later halves | 229 | 130 |
| other halves | 2,061 | 2,552 |
| slow switches | 194 | 137 |
| budget | 116 | 54 |
| turn | 2 | 0 |
| computing | 258 | 313 |
| parts | 2 | 62 |
| earlier result | 0 | 6 |
| commit | 137 | 529 |
| in all | 3,713 | 5,864 |
| rounds | 1.5 | 1.2 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 192 of 192 | 1,536 | 31% | 12% | 0% | 6% | 51% |
| stream | 32 of 32 | 256 | 30% | 30% | 0% | 6% | 35% |
| planner | 3 of 3 | 24 | 11% | 14% | 0% | 10% | 65% |
| etcd | 3 of 3 | 12 | 17% | 22% | 4% | 3% | 55% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 7.1% | 4,049 | switch-0952 on node179 | 2,071 | 0.51× | – | 47% | 13% | 0 |
| 1 | 2.6% | 3,932 | switch-1995 on node126 | 2,042 | 0.40× | 1.84× | 8% | 42% | 0 |
| 2 | 12.9% | 3,921 | switch-1995 on node126 | 2,030 | 0.40× | 1.94× | 5% | 44% | 0 |
| 3 | 15.6% | 3,813 | switch-1995 on node126 | 2,035 | 0.40× | 1.88× | 4% | 44% | 0 |
| 4 | 24.2% | 3,698 | switch-0376 on node113 | 2,254 | 1.98× | 1.29× | 33% | 4% | 0 |
| 5 | 2.6% | 3,719 | switch-1840 on node195 | 2,028 | 1.36× | 0.75× | 5% | 48% | 1 |
| 6 | 29.5% | 3,651 | switch-0931 on node234 | 2,029 | 1.85× | 0.85× | 16% | 33% | 0 |
| 7 | 36.0% | 3,618 | switch-1514 on node74 | 2,145 | 1.79× | 1.16× | 41% | 4% | 0 |
| 8 | 3.3% | 3,817 | switch-0031 on node162 | 2,031 | 1.24× | 0.97× | 18% | 43% | 1 |
| 9 | 0.0% | 3,795 | switch-0031 on node162 | 2,088 | 1.24× | 1.10× | 32% | 20% | 10 |
| 10 | 0.0% | 3,622 | switch-0126 on node89 | 2,028 | 0.81× | 1.26× | 33% | 24% | 10 |
| 11 | 0.0% | 3,586 | switch-0931 on node234 | 2,025 | 1.86× | 0.82× | 10% | 43% | 10 |
| 12 | 0.0% | 3,642 | switch-1231 on node83 | 2,026 | 1.16× | 0.77× | 1% | 63% | 10 |
| 13 | 0.0% | 3,555 | switch-1290 on node171 | 2,034 | 1.93× | 0.82× | 0% | 53% | 10 |
| 14 | 0.0% | 3,555 | switch-0287 on node232 | 2,029 | 1.12× | 1.36× | 1% | 44% | 10 |
| 15 | 0.0% | 3,594 | switch-0287 on node232 | 2,021 | 1.12× | 1.17× | 1% | 43% | 10 |
| 16 | 0.0% | 3,575 | switch-0287 on node232 | 2,027 | 1.12× | 1.18× | 1% | 48% | 10 |
| 17 | 0.0% | 3,571 | switch-0376 on node113 | 2,059 | 1.98× | 1.31× | 25% | 5% | 10 |
| 18 | 0.0% | 3,857 | switch-0376 on node113 | 2,785 | 1.98× | 1.28× | 25% | 5% | 10 |
| 19 | 0.0% | 3,077 | switch-0287 on node232 | 2,021 | 1.12× | 1.43× | 1% | 51% | 10 |
