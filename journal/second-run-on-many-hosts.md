# The main job at full size again: storm, slow switches, a surge and 1,000 switches

## The question

[The last run](storm-on-many-hosts.md) was 66.7% exact, because hosts that lost CPU to other tenants could not carry 83 ns a packet.
Since then a switch wakes fewer workers and takes less for a packet, rounds are fewer, commits are cheaper, and alerts start before the close.
Is the storm now exact on the same number of shared hosts, and what does a result wait for next? How soon are victims reported from 80 ms away? Do a surge and 1,000 switches hold in real time?
One machine cannot carry these packets, so it cannot tell.

## The answer

**The storm was 99.96% exact, and its typical result took 0.34 s, which is 5.6 times the limit.** It was 41 times. Hosts still lost up to two thirds of their CPU for a window, but none had to give one up.
**The other three runs missed their targets.** In each, the hosts that lost most CPU could not carry their packets, and every window that a switch gave up degraded nearly all of its results. With 1,000 switches the stream hosts were full too.

Commit 37761c22 ran each scenario once, one after another, on the same 96 switch hosts of eight Zen 4 cores and 16 stream hosts of six. They were shared with other tenants, and no host was left out. Switches were 80 ms away, over TLS, and clocks were first set to one host's.
Nothing was tuned on these seeds. All windows are scored. The reference gave three windows of each run, for the queries that an attack touches and 5% of the rest. The runs took 220 core-hours.

| | storm, last run | **storm** | slow | surge | tier1-1000 |
|---|---|---|---|---|---|
| seed; windows | 7302; 24 | 7411; 24 | 7412; 24 | 7413; 20 | 7414; 20 |
| share of the packet rate | all | all | all | **40%** | all |
| exact, of all results | 66.7% | **99.96%** | 82.7% | 70.7% | 0.3% |
| of those with rows, at least | 23.5% | 99.7% | 40.8% | 28.1% | 0% |
| at the client, ms: typical; slowest 1% | 2,525; 3,399 | **339; 1,148** | 2,630; 3,511 | 940; 3,581 | 4,035; 6,027 |
| sealed, ms: half; 90%; the last | 20; 48; 2,287 | 16; 40; 171 | 16; 57; 2,418 | 15; 30; 725 | 43; 246; 3,083 |
| windows that a switch gave up or was silent in | 8 | 0 | 4 | 5 | 20 |
| the switches' cores | 334 | 241 | 274 | 201 | 501 |
| the stream nodes' cores | 7.1 | 4.4 | 7.3 | 15.9 | 51.6 |
| tuples in the busiest second, millions | 0.85 | 0.85 | 0.89 | 1.49 | 6.59 |
| results compared | 168 | 172 | 170 | 279 | 630 |
| wrong, missing, doubled or out of order | 0 | 0 | 0 | 0 | 0 |
| late; queries refused | 0; 0 | 0; 0 | 0; 0 | 0; 0 | **550; 4** |

The limits are 61 and 301 ms, and 48 cores. The hosts' luck differs between runs, and even between these four: the storm's hosts carried the same packets that they failed to carry two minutes later in `slow`. So one run at 99.96% does not show that the target holds.

## What stands in the way

1. **The last seal.** A typical result of the storm arrives about 0.15 s after the last switch has sealed, and that took 171 ms in the median window. The last was nearly always on a host that had lost 40 to 66% of its time. The target of 0.12 s needs both parts to shrink to a third.
2. **A packet still costs 60 ns on these hosts,** against 83 before and a target of 39. In `slow`, the windows were lost on hosts that kept a third of their time. In the 17 windows that neither suffered nor followed such a loss, each was 89 to 100% exact, and 15 were over 99%.
3. **A surge's hot switches do not fit a robbed host** even at 40% of the rate. Two of them lost a third to a half of their CPU, with under 5% idle. The one window of the surge that was neither lost, nor after a loss, nor 2.9 s late was 97% exact.
4. **With 1,000 switches a packet costs 127 ns,** as each switch has a fifth of the packets and four times the queries. Switch hosts were 76% busy or robbed on average, and 9 to 101 switches failed in every window. The stream hosts were 86% so, and 33 points of that were in the kernel. A window took 155 s of the stream nodes' CPU, against a target of 60 and 246 before.
   The results themselves then swell, to 1 GB for the run. Admission refused four added queries, as it reckoned the nodes 112% busy. This run was too small for its load, and says little about the protocol.
5. **The commit** still takes 30 ms, against 38 before and a limit of 5.
6. **The storm's slowest 1%** waited 392 ms for the budget, of 1,341.

**Alerts.** Those of counts and sums came before the close: a median of 1.39 s before it in the storm, and 0.18 s in `slow`. Over all victims, the median time to alert in `slow` was 0.60 s against a target of 0.25, as the other kinds waited 2.7 s for the slow switches.
Neither run had a victim of a count or a sum at five times its threshold, so that target is unmeasured there. In the surge, 42 such victims took 1.43 s from their first packet, against a target of 1.
Two of the storm's 11 victims had no certain alert. Each was a row in one checked window whose result said `refining`. In the surge most victims share an alert, which this table counts as none.

## A wrong guess

We gave `tier1-1000` the storm's hosts, since the packets are as many. One switch's benchmark had shown that they cost more there, and we did not size by it. That is the same mistake as in the last run's first attempt.

## The storm in full

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 11 | 9 | 2.17 | inf | 0.53 | inf |
| of counts and sums | 3 | 3 | 1.96 | 3.01 | -1.39 | -1.29 |
| of those, at 5 times the threshold or more | 0 | 0 | – | – | – | – |
| of other queries | 8 | 6 | 2.88 | inf | 0.56 | inf |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 16 | 40 | 171 | 777 |
| runs have their first answers | 258 | 295 | 1,234 | 1,327 |
| results are computed | 294 | 461 | 1,400 | 2,705 |
| results are committed | 329 | 492 | 1,408 | 2,725 |
| stream nodes have committed all theirs | 501 | 693 | 1,408 | 2,725 |
| results are at the client | 326 | 485 | 1,408 | 2,720 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 0 |
| first half | 92 | 109 |
| later halves | 18 | 184 |
| other halves | 176 | 239 |
| slow switches | 21 | 285 |
| budget | 0 | 392 |
| turn | 1 | 9 |
| computing | 12 | 57 |
| parts | 0 | 0 |
| earlier result | 0 | 0 |
| commit | 30 | 66 |
| in all | 349 | 1,341 |
| rounds | 1.2 | 2.9 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 31% | 7% | 0% | 10% | 52% |
| stream | 16 of 16 | 96 | 9% | 13% | 0% | 11% | 67% |
| planner | 3 of 3 | 24 | 4% | 6% | 0% | 6% | 84% |
| etcd | 3 of 3 | 12 | 8% | 14% | 4% | 10% | 64% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 100.0% | 425 | switch-140 on node35 | 130 | 1.63× | – | 42% | 14% | 0 |
| 1 | 100.0% | 440 | switch-049 on node97 | 273 | 0.95× | 1.30× | 43% | 16% | 0 |
| 2 | 100.0% | 338 | switch-060 on node47 | 215 | 1.50× | 1.37× | 41% | 20% | 0 |
| 3 | 100.0% | 231 | switch-049 on node97 | 108 | 0.95× | 1.22× | 45% | 16% | 0 |
| 4 | 99.8% | 265 | switch-060 on node47 | 154 | 1.50× | 1.41× | 46% | 16% | 0 |
| 5 | 100.0% | 392 | switch-060 on node47 | 289 | 1.50× | 1.27× | 46% | 19% | 0 |
| 6 | 100.0% | 270 | switch-009 on node100 | 154 | 1.99× | 1.06× | 29% | 39% | 0 |
| 7 | 99.8% | 192 | switch-115 on node108 | 102 | 1.90× | 1.43× | 29% | 20% | 0 |
| 8 | 100.0% | 298 | switch-060 on node47 | 171 | 1.50× | 1.37× | 48% | 14% | 0 |
| 9 | 100.0% | 219 | switch-049 on node97 | 99 | 0.95× | 1.16× | 30% | 31% | 0 |
| 10 | 100.0% | 265 | switch-060 on node47 | 121 | 1.50× | 1.38× | 48% | 12% | 0 |
| 11 | 100.0% | 282 | switch-009 on node100 | 164 | 1.99× | 1.17× | 48% | 20% | 0 |
| 12 | 100.0% | 620 | switch-128 on node97 | 507 | 0.99× | 1.32× | 60% | 3% | 0 |
| 13 | 100.0% | 299 | switch-046 on node77 | 173 | 1.18× | 1.38× | 55% | 8% | 0 |
| 14 | 100.0% | 413 | switch-046 on node77 | 314 | 1.18× | 1.37× | 53% | 12% | 0 |
| 15 | 100.0% | 337 | switch-128 on node97 | 194 | 0.99× | 1.24× | 54% | 8% | 0 |
| 16 | 100.0% | 326 | switch-004 on node121 | 202 | 1.75× | 1.28× | 49% | 12% | 0 |
| 17 | 100.0% | 279 | switch-046 on node77 | 161 | 1.18× | 1.36× | 52% | 10% | 0 |
| 18 | 100.0% | 464 | switch-161 on node72 | 338 | 1.23× | 1.30× | 59% | 9% | 0 |
| 19 | 100.0% | 985 | switch-161 on node72 | 777 | 1.23× | 1.31× | 66% | 5% | 0 |
| 20 | 99.7% | 404 | switch-166 on node64 | 252 | 1.32× | 1.21× | 58% | 7% | 0 |
| 21 | 99.8% | 309 | switch-166 on node64 | 158 | 1.32× | 1.22× | 56% | 10% | 0 |
| 22 | 99.8% | 353 | switch-166 on node64 | 160 | 1.32× | 1.16× | 58% | 9% | 0 |
| 23 | 100.0% | 261 | switch-166 on node64 | 164 | 1.32× | 1.25× | 58% | 8% | 0 |

## Slow switches

### Alerts

Seconds until a certain alert reached the client: from the attack's first packet, and from the close of the first window that has the victim. One with none counts as infinite.

| victims | how many | with an alert | to detect, median | worst | to alert, median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| all | 13 | 13 | 5.07 | 6.13 | 0.60 | 2.94 |
| of counts and sums | 5 | 5 | 1.19 | 1.69 | -0.18 | -0.01 |
| of those, at 5 times the threshold or more | 0 | 0 | – | – | – | – |
| of other queries | 8 | 8 | 5.30 | 6.13 | 2.73 | 2.94 |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 16 | 57 | 2,418 | 2,649 |
| runs have their first answers | 2,574 | 2,592 | 2,698 | 3,919 |
| results are computed | 2,580 | 2,760 | 3,096 | 4,306 |
| results are committed | 2,631 | 2,815 | 3,290 | 4,319 |
| stream nodes have committed all theirs | 2,805 | 2,901 | 3,290 | 4,319 |
| results are at the client | 2,627 | 2,808 | 3,255 | 4,314 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 1 | 399 |
| first half | 93 | 140 |
| later halves | 11 | 760 |
| other halves | 269 | 679 |
| slow switches | 2,206 | 1,171 |
| budget | 0 | 52 |
| turn | 1 | 62 |
| computing | 10 | 295 |
| parts | 0 | 1 |
| earlier result | 0 | 0 |
| commit | 45 | 162 |
| in all | 2,637 | 3,720 |
| rounds | 1.1 | 5.7 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 32% | 5% | 0% | 10% | 53% |
| stream | 16 of 16 | 96 | 7% | 12% | 0% | 9% | 72% |
| planner | 3 of 3 | 24 | 3% | 4% | 0% | 3% | 91% |
| etcd | 3 of 3 | 12 | 6% | 9% | 1% | 10% | 73% |

## The surge

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 15 | 30 | 725 | 2,940 |
| runs have their first answers | 924 | 1,020 | 2,032 | 3,550 |
| results are computed | 941 | 1,392 | 3,542 | 3,740 |
| results are committed | 1,021 | 1,420 | 3,552 | 3,747 |
| stream nodes have committed all theirs | 1,464 | 3,194 | 3,552 | 3,747 |
| results are at the client | 1,002 | 1,408 | 3,547 | 3,748 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 14 |
| first half | 102 | 106 |
| later halves | 99 | 219 |
| other halves | 211 | 273 |
| slow switches | 479 | 1,624 |
| budget | 23 | 886 |
| turn | 15 | 116 |
| computing | 21 | 69 |
| parts | 1 | 267 |
| earlier result | 0 | 0 |
| commit | 43 | 49 |
| in all | 994 | 3,624 |
| rounds | 2.1 | 3.0 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 31% | 7% | 0% | 8% | 54% |
| stream | 16 of 16 | 96 | 16% | 19% | 0% | 14% | 52% |
| planner | 3 of 3 | 24 | 3% | 4% | 0% | 2% | 90% |
| etcd | 3 of 3 | 12 | 8% | 14% | 3% | 15% | 60% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 99.6% | 485 | switch-133 on node114 | 83 | 0.51× | – | 18% | 74% | 0 |
| 1 | 100.0% | 280 | switch-100 on node94 | 149 | 1.13× | 1.25× | 15% | 60% | 0 |
| 2 | 100.0% | 238 | switch-178 on node71 | 90 | 1.38× | 1.77× | 49% | 28% | 0 |
| 3 | 100.0% | 190 | switch-030 on node94 | 73 | 1.03× | 1.20× | 11% | 65% | 0 |
| 4 | 100.0% | 157 | switch-072 on node108 | 39 | 0.99× | 1.12× | 15% | 74% | 0 |
| 5 | 6.2% | 1,002 | switch-072 on node108 | 725 | 3.51× | 1.17× | 39% | 5% | 1 |
| 6 | 90.4% | 2,799 | switch-133 on node114 | 2,267 | 3.22× | 1.10× | 59% | 4% | 0 |
| 7 | 6.2% | 1,769 | switch-072 on node108 | 1,470 | 3.53× | 1.17× | 34% | 4% | 1 |
| 8 | 90.7% | 1,870 | switch-072 on node108 | 1,546 | 3.49× | 0.98× | 38% | 3% | 0 |
| 9 | 97.0% | 2,290 | switch-133 on node114 | 1,973 | 3.22× | 1.12× | 48% | 4% | 0 |
| 10 | 29.2% | 3,549 | switch-133 on node114 | 2,940 | 3.21× | 1.11× | 49% | 4% | 0 |
| 11 | 6.2% | 2,825 | switch-072 on node108 | 2,262 | 3.51× | 1.06× | 38% | 4% | 1 |
| 12 | 0.0% | 2,744 | switch-072 on node108 | 2,400 | 3.52× | 1.12× | 34% | 3% | 1 |
| 13 | 88.6% | 3,053 | switch-072 on node108 | 2,666 | 3.48× | 1.12× | 29% | 3% | 0 |
| 14 | 6.2% | 2,500 | switch-072 on node108 | 2,011 | 3.52× | 0.96× | 28% | 3% | 1 |
| 15 | 94.2% | 303 | switch-133 on node114 | 66 | 0.51× | 2.32× | 49% | 26% | 0 |
| 16 | 100.0% | 220 | switch-072 on node108 | 58 | 0.99× | 1.34× | 22% | 65% | 0 |
| 17 | 100.0% | 172 | switch-072 on node108 | 56 | 0.99× | 1.25× | 19% | 70% | 0 |
| 18 | 100.0% | 193 | switch-173 on node59 | 62 | 1.53× | 1.39× | 31% | 46% | 0 |
| 19 | 100.0% | 188 | switch-081 on node90 | 66 | 1.18× | 1.69× | 36% | 32% | 0 |

## 1,000 switches

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 43 | 246 | 3,083 | 3,700 |
| runs have their first answers | 3,675 | 3,966 | 5,163 | 5,639 |
| results are computed | 3,811 | 4,300 | 6,015 | 6,358 |
| results are committed | 3,970 | 4,814 | 6,470 | 8,258 |
| stream nodes have committed all theirs | 4,975 | 6,029 | 6,470 | 8,258 |
| results are at the client | 4,014 | 4,816 | 6,416 | 11,601 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 94 | 3,146 |
| first half | 208 | 165 |
| later halves | 47 | 20 |
| other halves | 1,383 | 469 |
| slow switches | 111 | 118 |
| budget | 927 | 456 |
| turn | 3 | 3 |
| computing | 986 | 841 |
| parts | 19 | 39 |
| earlier result | 0 | 0 |
| commit | 183 | 1,018 |
| in all | 3,961 | 6,276 |
| rounds | 1.3 | 1.1 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 57% | 12% | 0% | 7% | 23% |
| stream | 16 of 16 | 96 | 47% | 33% | 0% | 6% | 13% |
| planner | 3 of 3 | 24 | 15% | 9% | 0% | 1% | 74% |
| etcd | 3 of 3 | 12 | 11% | 17% | 3% | 25% | 43% |
