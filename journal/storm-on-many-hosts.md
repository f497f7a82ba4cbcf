# The storm at full size: where the time goes

## The question

On one machine no switch is slow unless we make it so, and 32 cores cannot carry 4 billion packets a second. With release 0.7.0, two runs on shared hosts were 5% and 55% exact, and the median result took 40 times its limit.
Switches now take half the CPU and catch up when they fall behind, and rounds go on without a slow one. Does that make the storm exact on hosts that really are slow at times, and what do results wait for next?

## The answer

**Not yet. The storm was 66.7% exact, and its typical result took 2.5 s, which is 41 times the limit.** A switch that is only late no longer costs exactness: in the ten windows in which no switch had given up a window, nor in the one before, 4,984 of 4,997 results were exact.
But two of the 96 hosts had less CPU than their packets needed, for most of the run. Their switches sealed 2.3 s late in the median window, and gave up eight windows of 24. Each of those degraded nearly all of its 500 results, and some 32 in the next window.

## The runs

The hosts were virtual machines with Zen 4 cores, shared with other tenants. Switches were 80 ms away, over TLS, and clocks were first set to one host's. Traffic passed through tunnels, which take the hosts' CPU. No fault was injected, and each run was made once, with `bench/hosts.py`.
Each had 24 windows at 4 billion packets a second, all of which are scored. The reference gave windows 4, 12 and 20, for the queries that an attack touches and 5% of the rest. No result was wrong, missing, doubled, out of order or late.

The first two columns are a study of release 0.7.0 on hosts of the same kind, on another day. The hosts' luck differs so much between runs that only the CPU and the seals compare well.

| | 0.7.0 | 0.7.0, without its 14 worst hosts | A | **B** | C |
|---|---|---|---|---|---|
| scenario and seed | storm, 6101 | storm, 6101 | storm, 7301 | storm, 7302 | slow, 7302 |
| commit | 51243532 | 51243532 | b3852313 with the first form of fb95cb51 | fdfddfb6 | fdfddfb6 |
| switch hosts, of 8 cores | 96 | 82 | 60 | 96 | 96 |
| exact, of all results | 5% | 55% | 7.5% | **66.7%** | 41.8% |
| at the client, ms: typical; slowest 1% | 2,814; 3,582 | 2,409; 3,548 | 3,265; 3,749 | **2,525; 3,399** | 2,610; 3,419 |
| sealed, ms: half; 90%; the last | 45; 79; 2,584 | 44; 69; 2,193 | 51; 229; 2,849 | **20; 48; 2,287** | 19; 54; 2,417 |
| windows that a switch gave up | | | 22 | 8 | 14 |
| the switches' cores | 388 | | 306 | 334 | 335 |
| from the close to a certain alert, median ms | | | 626 | 859 | 825 |
| results compared | 186 | 95 | 107 | 168 | 168 |

The limits are 61 and 301 ms, and 48 cores. [The manual](../docs/internals/benchmarks.md#one-run-on-the-wall-clock) says how they are counted. An alert is timed from the close of the window in which it began, over 16 to 18 alerts in each run.

## Run B in full

A degraded result that was not compared counts as having rows, so "of those with rows" is a lower bound. "Healthy" means that the scenario did not take the switch down.

### The run

`kestrel-storm`: switches 200, queries 500, windows 24, 4,000,000,000 packets a second, a budget of 2,000,000 tuples a second, seed 7302, on the wall clock.

| | measured | limit |
| --- | --- | --- |
| a result at the client, typical, ms | 2,525 | 61 |
| the slowest 1% | 3,399 | 301 |
| the slowest | 4,041 | |
| 18 alerts, median | 859 | |
| exact, of all results | 66.7% of 11,992 | |
| of those with rows | 23.5% of 5,207 | |
| complete, while a switch is down | – | |
| results that name a healthy switch | 3,966 | |
| results compared with the truth | 168 | |
| wrong, missing, doubled, out of order, late or refused | 0 | |
| million packets a second | 4,000.0 | |
| tuples a second, mean | 290,883 | |
| in the busiest second | 851,394 | |
| cores that the switches use | 333.6 | 48.0 |
| cores that the stream nodes use | 7.1 | |

### Phases

Milliseconds after the close, in the median window.

| | half | 90% | the last | in the worst window |
| --- | --- | --- | --- | --- |
| switches have sealed | 20 | 48 | 2,287 | 2,988 |
| runs have their first answers | 2,586 | 2,653 | 2,678 | 3,545 |
| results are computed | 2,633 | 2,769 | 3,022 | 4,011 |
| results are committed | 2,677 | 2,814 | 3,065 | 4,083 |
| stream nodes have committed all theirs | 2,810 | 2,932 | 3,065 | 4,083 |
| results are at the client | 2,667 | 2,801 | 3,040 | 4,041 |

### What results waited for

Mean milliseconds from the close to the commit.

| | the middle fifth | the slowest 1% |
| --- | --- | --- |
| start | 0 | 0 |
| first half | 113 | 172 |
| later halves | 70 | 239 |
| other halves | 310 | 394 |
| slow switches | 1,852 | 2,317 |
| budget | 6 | 82 |
| turn | 15 | 38 |
| computing | 15 | 213 |
| parts | 1 | 1 |
| earlier result | 0 | 0 |
| commit | 38 | 82 |
| in all | 2,418 | 3,536 |
| rounds | 1.7 | 3.0 |

### The hosts' time

From each close until 90% of its results had arrived. The kernel's time is mostly sending, and stolen time went to other tenants.

| | hosts heard | cores | computing | kernel | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| switch | 96 of 96 | 768 | 40% | 4% | 0% | 8% | 48% |
| stream | 16 of 16 | 96 | 7% | 9% | 0% | 13% | 71% |
| planner | 3 of 3 | 24 | 3% | 4% | 0% | 5% | 89% |
| etcd | 3 of 3 | 12 | 11% | 10% | 1% | 6% | 71% |

### Why the last ones were last

Multiples are of the mean switch's. The two shares are of its host's time, from the window's start to that seal.

| window | exact | typical result | last switch | sealed | its packets | its CPU a packet | stolen | idle | switches that skipped or were silent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 100.0% | 868 | switch-163 on node76 | 356 | 1.19× | – | 26% | 38% | 0 |
| 1 | 100.0% | 1,509 | switch-024 on node103 | 1,119 | 1.96× | 1.60× | 37% | 12% | 0 |
| 2 | 100.0% | 1,858 | switch-024 on node103 | 1,615 | 1.96× | 1.54× | 33% | 13% | 0 |
| 3 | 100.0% | 2,099 | switch-024 on node103 | 1,881 | 1.96× | 1.34× | 34% | 14% | 0 |
| 4 | 100.0% | 1,601 | switch-024 on node103 | 1,325 | 1.96× | 1.25× | 26% | 13% | 0 |
| 5 | 100.0% | 1,987 | switch-024 on node103 | 1,566 | 1.96× | 1.40× | 32% | 12% | 0 |
| 6 | 98.0% | 3,114 | switch-024 on node103 | 2,863 | 1.96× | 1.49× | 46% | 10% | 0 |
| 7 | 6.2% | 726 | switch-024 on node103 | 617 | 0.20× | 2.18× | 48% | 11% | 1 |
| 8 | 93.7% | 2,687 | switch-024 on node103 | 2,287 | 1.96× | 1.56× | 49% | 12% | 0 |
| 9 | 5.8% | 3,005 | switch-024 on node103 | 2,743 | 1.76× | 1.63× | 40% | 11% | 1 |
| 10 | 93.4% | 3,136 | switch-024 on node103 | 2,786 | 1.96× | 1.42× | 33% | 11% | 0 |
| 11 | 100.0% | 2,917 | switch-024 on node103 | 2,669 | 1.96× | 1.45× | 28% | 11% | 0 |
| 12 | 99.6% | 3,080 | switch-024 on node103 | 2,780 | 1.96× | 1.50× | 27% | 11% | 0 |
| 13 | 6.4% | 996 | switch-126 on node95 | 687 | 1.02× | 1.13× | 53% | 4% | 1 |
| 14 | 92.9% | 2,780 | switch-024 on node103 | 2,332 | 1.96× | 1.26× | 59% | 11% | 0 |
| 15 | 6.4% | 3,240 | switch-126 on node95 | 2,988 | 1.02× | 1.14× | 56% | 3% | 1 |
| 16 | 0.0% | 2,727 | switch-120 on node95 | 2,524 | 0.93× | 1.06× | 51% | 4% | 1 |
| 17 | 93.1% | 2,950 | switch-120 on node95 | 2,739 | 0.93× | 1.09× | 48% | 4% | 0 |
| 18 | 99.8% | 2,850 | switch-120 on node95 | 2,610 | 0.93× | 1.04× | 49% | 4% | 0 |
| 19 | 6.4% | 2,157 | switch-120 on node95 | 1,965 | 0.93× | 1.03× | 42% | 5% | 1 |
| 20 | 93.7% | 2,667 | switch-024 on node103 | 2,407 | 1.96× | 1.76× | 50% | 11% | 0 |
| 21 | 6.4% | 1,404 | switch-120 on node95 | 1,192 | 0.94× | 1.00× | 42% | 5% | 1 |
| 22 | 93.6% | 2,023 | switch-034 on node31 | 1,811 | 1.68× | 1.37× | 41% | 7% | 0 |
| 23 | 6.4% | 1,307 | switch-024 on node103 | 1,119 | 1.97× | 1.51× | 37% | 12% | 1 |

## Why the last ones were last

**Slower machines.** `node103` lost 42% of its time to other tenants, and took 119 ns for a packet where the median host took 83. Its large switch needed 4.7 cores, and the whole host had 3.8. `node95` lost 48%, and idled for 5%.
So these were no longer threads that wait for each other: the hosts were nearly full. In C, one switch on a host that lost 56% gave up all 14 windows. The injected slow switches gave up none.

Without those two hosts, the last switch of B would have sealed after 0.30 s in the median window. That is worked out from the same run, and is no measurement of a cluster without them. Five other hosts lost over a fifth of their time.

## What stands in the way

1. **The cost of a packet.** It fell only from 97 to 83 ns on these hosts, though [the same change](narrow-rows.md) gives 1.6 times on Zen 5. No protocol can be exact about packets that a host had no time to count. A host that keeps 45% of its time at 119 ns carries 30 million packets a second, and had 45. At the target of 39 ns it would have had room to spare.
2. **A typical result waits for the last seal,** as `exact` needs every switch. So 0.12 s needs all 200 sealed within 0.05 s, and only 90% are.
3. **With every switch on time,** the first half of the answers still takes 113 ms against a limit of 56, the other half up to 310 while a round waits for its stragglers, and the commit 38 against 5.
4. **Alerts** took 0.83 to 0.86 s against a target of 0.25. On one machine, without distance, they take 0.27 s. We did not trace the difference.

A profile of one host in a run like A, as shares of all its time: reading updates 11%, finding their slots 11%, counting 8%, the generator 14%, address classes 5%, scans 6%, and the kernel's return from interrupts 5%. No part is large, so the next gain must come from fewer updates and lookups for each packet.

## Wrong guesses

- **We sized run A for 50 ns a packet,** from the gain on our own machine. It took 77, so hosts were two thirds full before other tenants took their share, and 22 windows of 24 were given up. Time a switch on the target hosts before choosing their number.
- **We blamed gathers,** which are slow on Zen 4. The new pipeline has none.
- **Huge pages for the heap** were on for the odd hosts in C. Those took 82.6 ns and the others 83.4, as against 82.7 and 83.4 in B, where neither had them. They gain nothing.
- Run A showed [a bug of its own](falling-behind.md): a switch on a full host sealed 6.4 s late instead of giving its window up.

## A lead

In run A, 138 suspected alerts started, against 17 certain ones. Those that we read had no key, and came from results that lacked a switch and were cut short. That is true to the rules, but an operator would not want so many for one slow host.

## Details as built in 0.8.0

`bench/hosts.py` runs one scenario on many hosts, checks a sample of its answers, and shows where the time went. It reaches no host by itself, so you copy the folder and start the commands by your own means.
Try it on loopback first, where it takes every step:

```sh
bench/hosts.py rehearse small-storm --out /tmp/rehearsal --windows 5
```

1. Write a folder with the programs, their libraries and the cluster file, and copy it to every host. A host needs only Python 3.11 and Debian 12's C library. The clocks should agree within a few milliseconds.

2. On every host at once, run `lab/host start NAME STATE`, where `STATE` is a new folder. Each host samples its CPU. The client records the results, their arrival and the timeline.
   The last three hosts compute the true answers of three windows, each of which takes about 25 core-minutes at full size.
3. On the client and those three, run `lab/host wait NAME STATE`.
4. On every host, run `lab/host stop NAME STATE OUT`, and copy all that it writes to `OUT` into one folder.
5. Run `bench/hosts.py report lab FOLDER`. It exits with 1 if a result is wrong, missing, doubled, out of order or late, or a query was refused.

The report times each victim's alert, with the run's results standing in for the windows that have no truth. It gives each other figure beside its limit. A typical result needs 5 ms to seal, 11 ms to read its registers, half a round trip, and 5 ms to commit. The slowest 1% need three more round trips, and a packet needs 12 ns.
These are [estimates](delivery-time.md). `--round-trip-ms` tells the tool how far away the switches are, and adds no delay.

A scenario's switches differ in load by a factor of six, and far more in a surge. So they are placed by their peaks in the first 200 windows, with a thread for every `--pack` packets a second, up to eight.
A host that is listed twice takes twice the load. A packet takes about 50 ns of a shared Zen 4 core, and twice that with 2,000 queries, so leave two thirds of each host's CPU free at that rate. One host that cannot keep up degrades every result.

For an unpaced run, deploy the scenario with `init --windows 20 --pack 4e7`, and set `speed = 0` and `timeline = [{first = 599715200, last = 599715219}]` in the file.
Give etcd and the planners a host without switches. Mind the network queues, or every step waits for TCP.
