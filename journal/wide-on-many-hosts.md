# 1,000 switches and 320 stream nodes on the wall clock

**The question.** Does `kestrel-1000-wide` hold in real time, at the full packet rate, with its switches 80 ms away? No result may be late or name a healthy switch,
and p99 must be under 3.5 s, for at least 20 windows. Does it still hold while a stream host, the leading planner and a site fail?

**Why one machine cannot answer it.** The rig has no sockets, TCP or etcd, and [those clogged](delivery-time.md#320-stream-nodes) the last time.
There are 320,000 connections. The stream nodes alone need 60 cores without sockets, and the packets several hundred.

**Real switches or recorded ones.** Recorded windows would need about 500 cores in all, and real switches over twice that. But a recording costs 73 GB and 30 core-minutes a window,
and must be made again for each build. Its pins do not feed back, and its planners cannot replan, which is half of what the failures are to test. So the switches are real.

**The answer is no, on these hosts.** They could not feed the full rate. At a quarter of it nothing was late, but p99 was 5.0 s, and 89% of the results named a running switch as missing.

## Method

Each run was made once, with `init --pack`, `host` and `collect`, over TLS. The hosts were virtual machines with AMD EPYC CPUs, shared with other tenants, and their traffic went through tunnels that took about half a core on each.
A two-second benchmark weighted each host's load of switches. Its time varied by a factor of 1.7 from the tenth to the ninetieth percentile, and hosts at twice the median got none.
Each stream host had four nodes. Three planners and three etcd members each had a host of 8 cores. One site's 25 switches had hosts of their own, so that it could be cut off.

| | the full rate | a quarter of it |
|---|---|---|
| commit, seed, windows | c54366f8, 911, 42 | 54cd9bac, 912, 38 |
| hosts held for switches; for stream nodes | 169 of 8 cores; 80 of 5 | 144 of 8; 80 of 6 |
| cores; core-hours, of which a third went to starting the hosts | 1,800; 246 | 1,680; 226 |
| from the processes' start to the first window, s | 70 | 26 |
| cores that the switches used | 790 | 315 |
| the most CPU time that a switch host lost to other tenants, % | 59 | 63 |
| switches that skipped packets; their hosts; skips | 156; 62; 1,276 | 7; 2; 48 |
| stream CPU in a steady window, s; the target is 150 | about 345 | 237 |
| of that in the kernel, s | about 60 | 56 |
| requests a window, MB, over the run; the target is 300 | lost | 603 |
| all that switch hosts received in a steady window: MB; million packets | 1,000; 4.4 | 883; 3.5 |
| TCP segments sent again, a window | about 33,000 | 25,000 |
| cores that the store used | 5.6 | 7.4 |

## The full rate

Some switch skipped packets in every window. **The results and statistics were then lost.** They were too large for the copy that was to fetch them, and the hosts were released without a look at whether it had worked.
So only the logs and the hosts' counters remain, and nothing is known of that run's lateness or answers.

## A quarter of the rate

A stream host and the leading planner were frozen for good 0.3 s after window 21 closed. Another planner led 3.7 s later. The site was cut off for 12 s from just after the close of window 26.

| windows | delivery p50, p99, worst, s | late | exact |
|---|---|---|---|
| 0 to 20, no faults | 3.64, 5.03, 5.63 | 0 | 3,837 of 41,993 |
| 21 to 25, without the stream host and the planner | 2.85, 4.50, 5.18 | 0 | 1,347 of 9,997 |
| 26 to 32, and the site | 3.35, 4.86, 5.89 | 0 | 0 of 13,998 |
| 33 to 37, the site back | 3.06, 4.28, 5.06 | 0 | 0 of 9,997 |

None of the 75,985 results was missing, doubled or out of order, and no query was refused. The mean load was 3.4 million tuples a second and the peak 5.9, of 10. No node passed its share.
The reference gave 1,137 results of windows 20 to 26: the queries that attacks touch, and 2% of the rest. None was wrong, and 203 of their 258 attack rows were named. No other answer was compared.

67,412 results name a switch that was running. Only 21 switches were ever so named, and no more than 7 in a window outside the cut. Nineteen of them were on seven hosts that lost 36 to 62% of their CPU time.
One host had 47 of the 48 skips. It had nine switches, was 97% busy, and lost 63% of its time to other tenants. A result must name a switch that skipped, so one such host degrades nearly every result.

**The skips are not the whole failure.** In four windows few results or none named a switch, and those were poor too.

| window | exact | `throttled` | `deadline` | `switch_missing` | p50, s | million tuples, of 30 |
|---|---|---|---|---|---|---|
| 0 | 1,418 | 552 | 29 | 0 | 3.75 | 10.0 |
| 1 | 966 | 893 | 133 | 7 | 3.38 | 9.4 |
| 10 | 1,307 | 384 | 177 | 131 | 3.85 | 10.1 |
| 24 | 1,229 | 371 | 246 | 152 | 4.05 | 10.3 |

Two thirds of the budget was idle while results were throttled. Our guess is that every round waits for the slowest switch, so that one which lags by seconds leaves no time for later rounds.
**No experiment has shown that.** The busiest stream host was 76% busy, and the store's hosts 65% on average and 98% at worst, so they may share the blame.

What did hold: the first window named no switch, the store started under 1,320 nodes, and the faults made delivery no slower. The earlier runs, at a hundredth of the rate, had 6 and 244 late results.

## Wrong guesses

- **That real switches were the better choice.** They make the result depend on the worst of 150 shared hosts. Recorded ones need far less CPU, and would have given the full rate's answers.
- **That a short benchmark finds the slow hosts.** In the first run, the two hosts that skipped most were among the fastest quarter in it, and so were given more switches. They lost a third of their time once all hosts were busy.
- **That a quarter of the packets would leave room on any host.** It took 40% of the CPU, probably as answering 320 nodes does not shrink with the rate.
- **That a trial on one host would give a core's rate.** With every role on 8 cores, two of three hosts were overloaded, and the third gave 4.8 million packets a second on a core. It cost 12 core-hours, most of them while its six hosts stood idle.

## One slow switch, on the rig

`small-storm` ran for six windows on 54cd9bac, with seed 761 and unchecked answers. One of its 20 switches was paused again and again, with 0.1 s between the pauses.

| each pause, s | exact, of 598 | delivery p50, p99, s |
|---|---|---|
| none | 598 | 0.06, 0.54 |
| 0.4 | 598 | 0.46, 1.45 |
| 0.9 | 598 | 0.46, 2.53 |
| 1.9 | 548; 34 were `deadline` and 16 `throttled` | 2.45, 4.02 |

So one slow switch does set the pace of every result, and the degraded ones do not name it. That fits the guess above, but does not show that it was the only cause at 1,000 switches.

## What to do next

Slow one switch of 1,000 on the rig, by one to three seconds, and see whether that alone gives these figures. If it does, a run must go on with the other switches while it waits for a slow one.
Only then ask this question again, with recorded switches or on hosts that have their cores to themselves.
