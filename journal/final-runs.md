# The last runs of 0.8.0 at full size

## The questions

[The third run](third-run-on-many-hosts.md) gave each figure once, and left 2,000 switches short of time on the stream nodes.

1. Is the storm as exact and as soon on the final code, and on further seeds?
2. Do the changes to a stream node's message path let 1,000 and 2,000 switches hold?
3. How exact are the floods and 10,000 customers at the full packet rate? No host can feed those in real time, so they run in virtual time, on one machine of 32 idle cores.

The first two need over 500 busy cores. What is left of the budget does not pay for all six runs again.

## The answer

**The storm met its target for exactness, with 99.6%, and its typical result took six times the limit. 2,000 switches did not hold, and did worse than before.** All runs are of commit b83ede75, once each, on new seeds. They took 224 core-hours.
The slow switches, the surge and 1,000 switches were not run again on the wall clock.

| | storm, before | storm | tier1-2000, before | tier1-2000 |
|---|---|---|---|---|
| seed | 7511 | 7611 | 7515 | 7615 |
| hosts of switches; of stream nodes | 96; 16 | 96; 16 | 192; 32 | **160**; 32 |
| exact, of all results; of those with rows | 99.8%; 99.3% | 99.9%; 99.6% | 16.3%; 1.1% | 0.9%; 0% |
| complete, once switches are down | | | 39.7% | 0% |
| at the client, ms: typical; slowest 1% | 242; 803 | 389; 2,281 | 3,658; 5,493 | 3,828; 5,599 |
| the last seal in the median window, ms | 98 | 209 | | 2,778 |
| until half of the first answers, ms | 85 | 77 | 623 | 612 |
| time stolen from the hosts of switches; of stream nodes | 9%; 11% | 7%; 8% | 6%; 6% | 10%; 14% |
| the stream nodes' cores | 4.5 | 4.0 | 79.5 | 93.7 |
| results compared; wrong | 163; 0 | 159; 0 | 598; 0 | 569; 0 |
| late; refused; results that name a healthy switch | 0; 0; 0 | 0; 0; 0 | 46; 5; 12,030 | 85; 4; 38,378 |

## What stands in the way

1. **The storm waits for its most robbed host.** One lost 42 to 66% of its time for ten windows, and its switch sealed up to 2 s late. Those windows stayed exact, which is what [catching up](slow-switches.md) is for, but an exact result cannot come before the last seal.
   In the two windows whose last seal took about 80 ms, the typical result took 179 ms. That is still three times the limit.
2. **With 2,000 switches, the hosts of switches were too few.** We gave them 160 hosts to fit the budget, against our own advice to leave two thirds of the CPU free. Only 35% was. Several hosts lost a third to two thirds of their time, and their switches gave up windows from the second on.
   That alone makes every result inexact, so this run cannot say what the code would do on enough hosts. It does show that the design has no answer to a host that stays too slow.
3. **[The thread for links](link-thread.md) showed no gain on many hosts.** Half of the first answers still took 0.6 s, and admission still refused queries. We had expected both to improve, as we took the node's own thread for the limit.
   The stream hosts were three quarters busy or robbed, and half of their work was in the kernel. The switches also sealed later: 46 ms at the median, against 28. Fewer messages for each link are the next thing to try. The thread stays, as it cut the node's own thread to a third on one machine.

The true answers for 2,000 queries took five minutes a window on eight cores, which was longer than the hosts were held. They were computed afterwards.

## Floods and customers in virtual time

Each ran on a machine of eight cores, on the rig with live plans and no slow switch. The floods had six windows and began in the second. The reference gave the third, for the queries that an attack touches and 5% of the rest.
None of the 522 results that were compared was wrong. Of the degraded results, 126 were only assumed to have rows.

| | surge | hostile | mixed |
|---|---|---|---|
| seed | 1101 | 1102 | 1103 |
| exact, of all results; of those with rows | 98.5%; 94.5% | 93.8%; 82.0% | 98.3%; 92.0% |
| the target for the latter | 97% | 92% | 96% |
| of the queries that the flood misses | 99.3% | 100% | 99.1% |
| attack rows named; at twice the threshold | 59.8%; 98.3% | 95.7%; 97.8% | 100%; 100% |
| tuples in the busiest second, millions | 1.81 | 1.79 | 1.83 |
| budget idle while a result is throttled | 41% | 37% | 53% |

- **The surge loses its first window,** where 81.6% of the results with rows were exact. The next four had 97.0 to 99.2%. Every unnamed row was of `many_source_ddos`, a distinct count.
- **Hostile has such a window every other time,** as half of its /24s are replaced every 6 s. Two kinds of distinct count had 127 of the 186 degraded results, mostly for `overflow` or `refining`.
- Over a third of the budget is still idle while results are throttled.

`kestrel-customers` ran for 21 windows with seed 1502, and only its first window's three results were compared. Both counts and the sum were always exact. `sources` was never exact, and spared 93.8% of the customers.
That was 80.4% on seed 1501, before [a band's own prefixes](customers-at-full-size.md#one-short-band-cost-every-customer) were put in doubt. Now only the window in which the sum is due has entries that cover all keys. The seeds differ, so this is not the change's own gain.

## On one machine

These ran on 32 Zen 5 cores, several at once. [The manual](../docs/reference/performance.md) has the times to detect.

| `bench/one_switch.py`, CPU-seconds a window, seeds 841 to 843 | 0.7.0 | b83ede75 |
|---|---|---|
| `kestrel-calm` | 5.64; 5.14; 8.26 | 2.87; 2.77; 2.91 |
| `tier1-1000` | 3.72; 3.75; 2.84 | 1.41; 1.60; 1.20 |
| its peak memory, MB | 290; 288; 293 | 269; 265; 260 |

These are the exact shares of the other workloads, in percent. A first try at the lowest priority beside other work stopped with a stream node that did not answer, and was repeated at the normal one.

| | hosting | access | exchange | datacenter | scrubbing | drift | pulses | thin | nested |
|---|---|---|---|---|---|---|---|---|---|
| seed 1981 | 97.0 | 98.2 | 99.2 | 86.5 | 99.5 | 88.0 | 96.3 | 78.3 | 54.2 |
| seed 1982 | 96.8 | 98.1 | 99.2 | 86.5 | 99.4 | 85.2 | 96.0 | 78.1 | 52.9 |
| seed 1983 | 97.3 | 97.9 | 99.2 | 82.1 | 99.7 | 89.6 | 96.7 | 78.3 | 52.7 |

### 10,000 new seeds

**24 broke a promise, where none may.** No failure was a wrong row, bound or alert, or a lost result.

| first seed | kind | seeds | failed |
|---|---|---|---|
| 200000 | plain | 3,000 | 0 |
| 2200000 | mixed | 2,000 | 3, of which two name a healthy switch and one says `switch_missing` without cause |
| 3300000 | with slow switches | 5,000 | 21, of which 15 name a healthy switch, four are throttled within a reservation, and two say `deadline` without cause |

The first of each kind are 2200045, 2200949, 3300769, 3300914 and 3300045. None was traced. With slow switches that is 0.4%, where [it was 1%](bugs/slow-seeds-name-a-switch.md).

### The scripts that showed earlier bugs

All 18 scripts on public inputs, overload and the slow switch exited with 0. Of the 31 on deadlines, stress and records, which ran beside the whole test suite, 23 did. The others follow.

| script | outcome |
|---|---|
| `affected_covers_all_keys` | It still shows, as in 0.7.0. |
| `long_query_unseen_at_once` | It still shows, as in 0.7.0, and is now a known issue. |
| `slow_switch_degrades_unnamed` | **It is worse than in 0.7.0.** Of 480 results, 179 said `deadline` and named no switch, and 57, 74 and 65 in three more runs beside less load. That release had 9 to 15. It [was mended once](bugs/slow-switch-unnamed.md#a-third-time), and is not traced. |
| `tables_outgrow_memory` | **It fails, where 0.7.0 passes.** A planner with 2 GiB of address space dies while it reads a fourth table of 300 MB. Without that limit it maps 2,134 MB where 0.7.0 maps 2,051, probably for the threads that read columns. It uses 1,472 MB of them, against 1,519. |
| `stop_blinds_earlier` | It gave no verdict, as it expects `syn_flood` to start certain, and that now starts suspected. Without that line, the alert came as it should. |
| `earlier_takeover_late`, `election_among_far_nodes` | They gave no verdict, as no result was still open when they wanted to strike. |
| `long_labels_kill_planners` | It gave no verdict, as its input is refused. |

## The storm in full

### The run

`kestrel-storm`: switches 200, queries 500, windows 24, 4,000,000,000 packets a second, a budget of 2,000,000 tuples a second, seed 7611, on the wall clock.

| | measured | limit |
| --- | --- | --- |
| a result at the client, typical, ms | 389 | 61 |
| the slowest 1% | 2,281 | 301 |
| the slowest | 2,516 | |
| exact, of all results | 99.9% of 11,992 | |
| of those with rows | 99.6% of 1,822 | |
| complete, while a switch is down | – | |
| results that name a healthy switch | 0 | |
| results compared with the truth | 159 | |
| wrong, missing, doubled, out of order, late or refused | 0 | |
| million packets a second | 4,000.0 | |
| tuples a second, mean | 229,761 | |
| of them, digests | 11,113 | |
| tuples in the busiest second | 833,322 | |
| cores that the switches use | 208.5 | 48.0 |
| cores that the stream nodes use | 4.0 | |

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 16 | 16 | 1.76 | 3.85 | 0.32 | 0.92 |
| of counts and sums | 5 | 5 | 1.12 | 1.47 | -1.92 | -1.67 |
| of those, at 5 times the threshold or more | 1 | 1 | 0.62 | 0.62 | -2.49 | -2.49 |
| of other queries | 11 | 11 | 2.45 | 3.85 | 0.60 | 0.92 |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 12 | 31 | 209 | 2,014 |
| runs have their first answers | 304 | 343 | 438 | 2,317 |
| results are computed | 334 | 484 | 1,009 | 2,513 |
| results are committed | 350 | 505 | 1,020 | 2,522 |
| stream nodes have committed all theirs | 517 | 652 | 1,020 | 2,522 |
| results are at the client | 353 | 495 | 1,017 | 2,516 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 0 |
| first half | 77 | 74 |
| later halves | 30 | 127 |
| other halves | 195 | 247 |
| slow switches | 56 | 1,877 |
| budget | 0 | 0 |
| turn | 3 | 12 |
| computing | 10 | 15 |
| parts | 0 | 4 |
| earlier result | 0 | 0 |
| commit | 30 | 19 |
| in all | 400 | 2,375 |
| rounds | 1.3 | 2.4 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 27% | 5% | 0% | 7% | 61% |
| stream | 16 of 16 | 128 | 5% | 9% | 0% | 8% | 78% |
| planner | 3 of 3 | 24 | 4% | 5% | 0% | 5% | 86% |
| etcd | 3 of 3 | 12 | 8% | 13% | 3% | 13% | 63% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 100.0% | 584 | switch-048 on host 81 | 209 | 0.80× | – | 39% | 22% | 0 |
| 1 | 100.0% | 289 | switch-164 on host 81 | 148 | 1.14× | 1.74× | 54% | 4% | 0 |
| 2 | 100.0% | 179 | switch-068 on host 124 | 84 | 1.71× | 0.98× | 24% | 47% | 0 |
| 3 | 100.0% | 179 | switch-038 on host 120 | 78 | 1.76× | 1.09× | 20% | 47% | 0 |
| 4 | 99.8% | 254 | switch-088 on host 108 | 128 | 1.90× | 1.42× | 53% | 11% | 0 |
| 5 | 99.7% | 438 | switch-088 on host 108 | 326 | 1.90× | 1.43× | 57% | 8% | 0 |
| 6 | 99.8% | 496 | switch-088 on host 108 | 396 | 1.90× | 1.44× | 56% | 7% | 0 |
| 7 | 100.0% | 724 | switch-088 on host 108 | 607 | 1.90× | 1.41× | 60% | 5% | 0 |
| 8 | 100.0% | 228 | switch-184 on host 123 | 103 | 1.72× | 1.21× | 34% | 30% | 0 |
| 9 | 100.0% | 318 | switch-088 on host 108 | 219 | 1.90× | 1.42× | 54% | 9% | 0 |
| 10 | 99.8% | 680 | switch-088 on host 108 | 582 | 1.90× | 1.53× | 58% | 6% | 0 |
| 11 | 100.0% | 999 | switch-088 on host 108 | 760 | 1.90× | 1.39× | 59% | 7% | 0 |
| 12 | 100.0% | 2,267 | switch-088 on host 108 | 2,014 | 1.90× | 1.62× | 66% | 5% | 0 |
| 13 | 100.0% | 1,805 | switch-088 on host 108 | 1,609 | 1.90× | 1.34× | 54% | 5% | 0 |
| 14 | 100.0% | 497 | switch-088 on host 108 | 386 | 1.90× | 1.18× | 42% | 7% | 0 |
| 15 | 100.0% | 345 | switch-083 on host 89 | 168 | 1.07× | 1.60× | 45% | 10% | 0 |
| 16 | 100.0% | 459 | switch-151 on host 89 | 287 | 0.87× | 1.71× | 55% | 4% | 0 |
| 17 | 100.0% | 342 | switch-151 on host 89 | 186 | 0.87× | 1.48× | 48% | 9% | 0 |
| 18 | 100.0% | 364 | switch-151 on host 89 | 178 | 0.87× | 1.55× | 49% | 8% | 0 |
| 19 | 100.0% | 259 | switch-181 on host 118 | 123 | 1.78× | 1.41× | 21% | 37% | 0 |
| 20 | 100.0% | 353 | switch-083 on host 89 | 219 | 1.07× | 1.40× | 38% | 22% | 0 |
| 21 | 99.6% | 281 | switch-086 on host 89 | 180 | 0.31× | 1.40× | 23% | 41% | 0 |
| 22 | 99.8% | 318 | switch-083 on host 89 | 175 | 1.07× | 1.40× | 42% | 15% | 0 |
| 23 | 100.0% | 212 | switch-184 on host 123 | 125 | 1.72× | 1.37× | 52% | 13% | 0 |

## 2,000 switches in full

### The run

`tier1-2000`: switches 2,000, queries 2,000, windows 20, 4,000,000,000 packets a second, a budget of 40,000,000 tuples a second, seed 7615, on the wall clock.

| | measured | limit |
| --- | --- | --- |
| a result at the client, typical, ms | 3,828 | 61 |
| the slowest 1% | 5,599 | 301 |
| the slowest | 7,114 | |
| exact, of all results | 0.9% of 15,999 | |
| of those with rows | 0.0% of 15,707 | |
| complete, while a switch is down | 0.0% of 23,994 | |
| results that name a healthy switch | 38,378 | |
| results compared with the truth | 569 | |
| wrong, missing, doubled, out of order, late or refused | 89 | |
| million packets a second | 3,974.8 | |
| tuples a second, mean | 6,030,612 | |
| of them, digests | 224,817 | |
| tuples in the busiest second | 14,224,044 | |
| cores that the switches use | 624.2 | 47.7 |
| cores that the stream nodes use | 93.7 | |

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 14 | 7 | inf | inf | inf | inf |
| of counts and sums | 8 | 6 | 6.80 | inf | 1.88 | inf |
| of those, at 5 times the threshold or more | 1 | 1 | 1.00 | 1.00 | -0.66 | -0.66 |
| of other queries | 6 | 1 | inf | inf | inf | inf |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 46 | 112 | 2,778 | 3,974 |
| runs have their first answers | 3,204 | 3,471 | 4,359 | 5,479 |
| results are computed | 3,688 | 4,620 | 6,053 | 6,160 |
| results are committed | 3,915 | 4,859 | 6,311 | 7,295 |
| stream nodes have committed all theirs | 4,447 | 5,572 | 6,311 | 7,295 |
| results are at the client | 3,843 | 4,794 | 6,215 | 7,114 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 153 | 2,224 |
| first half | 612 | 726 |
| later halves | 124 | 100 |
| other halves | 2,197 | 1,761 |
| slow switches | 163 | 98 |
| budget | 114 | 195 |
| turn | 1 | 1 |
| computing | 355 | 281 |
| parts | 4 | 30 |
| earlier result | 0 | 0 |
| commit | 178 | 599 |
| in all | 3,900 | 6,015 |
| rounds | 1.3 | 1.1 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 160 of 160 | 1,280 | 40% | 14% | 0% | 10% | 35% |
| stream | 32 of 32 | 256 | 31% | 29% | 0% | 14% | 26% |
| planner | 3 of 3 | 24 | 10% | 13% | 0% | 8% | 69% |
| etcd | 3 of 3 | 12 | 16% | 20% | 4% | 16% | 44% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 7.2% | 4,154 | switch-1318 on host 168 | 2,434 | 1.93× | – | 63% | 2% | 0 |
| 1 | 0.0% | 4,124 | switch-0080 on host 168 | 3,111 | 1.52× | 1.10× | 61% | 2% | 2 |
| 2 | 0.0% | 3,987 | switch-0864 on host 168 | 3,003 | 1.04× | 1.04× | 65% | 1% | 5 |
| 3 | 0.0% | 3,845 | switch-1799 on host 199 | 2,662 | 0.69× | 1.54× | 50% | 5% | 9 |
| 4 | 0.0% | 3,714 | switch-0080 on host 168 | 2,265 | 1.53× | 0.95× | 62% | 2% | 11 |
| 5 | 0.0% | 3,776 | switch-0992 on host 168 | 2,645 | 1.39× | 1.03× | 63% | 2% | 8 |
| 6 | 0.0% | 3,760 | switch-0992 on host 168 | 2,669 | 0.28× | 1.99× | 68% | 2% | 9 |
| 7 | 0.0% | 3,843 | switch-0069 on host 122 | 2,716 | 1.66× | 0.98× | 46% | 3% | 11 |
| 8 | 0.0% | 4,013 | switch-0769 on host 118 | 3,135 | 1.65× | 1.08× | 53% | 2% | 6 |
| 9 | 0.0% | 4,009 | switch-0219 on host 168 | 3,960 | 1.69× | 1.00× | 65% | 2% | 22 |
| 10 | 0.0% | 3,795 | switch-0992 on host 168 | 2,777 | 1.39× | 1.15× | 64% | 2% | 14 |
| 11 | 0.0% | 3,781 | switch-0609 on host 168 | 3,974 | 0.68× | 1.58× | 66% | 2% | 15 |
| 12 | 0.0% | 3,754 | switch-0566 on host 184 | 2,553 | 1.70× | 0.93× | 46% | 3% | 20 |
| 13 | 0.0% | 3,721 | switch-0769 on host 118 | 2,386 | 1.65× | 0.92× | 35% | 5% | 18 |
| 14 | 0.0% | 3,884 | switch-0769 on host 118 | 3,151 | 1.65× | 1.02× | 42% | 3% | 17 |
| 15 | 0.0% | 3,945 | switch-0769 on host 118 | 3,033 | 1.65× | 0.93× | 42% | 2% | 17 |
| 16 | 0.0% | 3,804 | switch-0769 on host 118 | 3,117 | 1.65× | 0.95× | 36% | 3% | 17 |
| 17 | 0.0% | 3,794 | switch-0769 on host 118 | 3,340 | 1.64× | 1.00× | 33% | 3% | 11 |
| 18 | 0.0% | 3,898 | switch-0769 on host 118 | 2,778 | 1.65× | 1.00× | 31% | 4% | 14 |
| 19 | 0.0% | 3,579 | switch-1318 on host 168 | 2,383 | 1.93× | 0.89× | 54% | 6% | 13 |
