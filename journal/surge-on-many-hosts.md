# The surge on the wall clock

**The question.** How soon are `kestrel-surge`'s results delivered in real time, with switches 80 ms away, and with the busiest stream host and the leading planner lost at its peak?
The targets are 0.15 s at the median and 2.0 s at p99; with the losses, 2.5 s at p99 and 4.0 s at worst.

**Why one machine cannot answer it.** The rig has no sockets or etcd, and even a seventh of the packets needs over 150 cores.

**The rate.** The hottest switch gets 143 million packets a second, at 105 ns each. That is 15 cores, and the largest host has 8, of which [as few as 4 are delivered](wide-on-many-hosts.md).
A recording at the full rate would take about 10 core-hours on one machine for each build, and its planners could not replan. So the switches are real, at 15% of the rate.

**The answer.** Nothing was late, no switch was named, and the losses cost nothing that shows. But every target for the median and p99 was missed, and one query was refused. **The full rate has still not run in real time.**

## Method

It ran once, on commit 54cd9bac and seed 913, with 600 million packets a second before the surge. The hosts were [those of the run with 1,000 switches](wide-on-many-hosts.md#method), less the ones that it did not need: 880 cores, for 27 core-hours.
The switches had 74 hosts of 8 cores, and the 20 that had been fastest were weighted to take the hot switches. The stream nodes had 32 hosts of 6 cores, and each planner and etcd member one of 8.

The surge is in windows 5 to 14. The stream host that had taken the most tuples and the leading planner were frozen for good 0.3 s after window 10 closed. Another planner led 3.6 s later.

## Figures

| windows | delivery p50, p99, worst, s | target | exact | CPU a window, s: stream nodes |
|---|---|---|---|---|
| 0 to 4, the storm | 0.25, 1.05, 1.46 | 0.10, 0.35 | 2,497 of 2,499 | 10 |
| the same without window 0 | 0.25, 0.65, 1.03 | | 1,997 of 1,999 | 9 |
| 5 to 9, the surge | 1.32, 2.83, 4.10 | 0.15, 2.0 | 2,407 of 2,498 | 34 |
| 10 to 14, the surge with the losses | 0.69, 2.77, 3.68 | 0.15, 2.5, 4.0 | 2,464 of 2,498 | 34 |
| 15 to 19, the storm with the losses | 0.24, 0.80, 1.48 | | 2,497 of 2,497 | 9 |

| window | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|
| `throttled` | 19 | 13 | 10 | 9 | 10 | 9 | 8 | 7 | 7 | 3 |
| degraded otherwise, mostly `overflow` | 17 | 12 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| p50, s | 0.43 | 0.92 | 1.19 | 1.89 | 1.42 | 0.68 | 0.70 | 1.11 | 0.32 | 0.33 |

- No switch skipped any of the 50 billion packets. The switches used 73 cores in the storm and 177 in the surge.
- None of the 9,992 results was missing, doubled or out of order. The peak was 1.67 million tuples a second, and no node passed its share. In throttled windows 48% of the budget was idle.
- In the surge's windows 97.5% of all results were exact, and at least 94.0% of those with rows. Over the run the shares are 98.7% and 96.0%. After the surge's first window, 21 entries covered all keys.
- The reference gave 693 results of windows 5 to 8: the queries that attacks touch, and 2% of the rest. None was wrong. Of their attack rows 76.7% were named, and 73.6% in an attack's first window. **No answer after the losses was compared.**
- Of the 16,073 rows not named, 14,053 were of `many_source_ddos`, 1,297 of `incomplete_flows` and 702 of `syn_flood`. The kinds most often degraded were `many_source_ddos` (45 `throttled`), `superspreader` (27 `overflow`) and `suddenly_popular` (18 `throttled`).
- **The scenario's new query `heavy_hitters_bytes_511` was refused.** It was priced at 3.02 million tuples a window against 3.00 million, and its coarsest form found `tables_per_stage` used up. Whether the losses caused that was not tested.

## What is not explained

The surge's median is far above the rig's 0.1 to 0.2 s, and above the 0.18 s of an earlier release at 100 million packets a second. The busiest switch host was 80 to 88% busy, and the stream hosts 21% on average.
So our guess is that a hot switch sealed its windows late, and every result waited for it. Sealing times were not recorded. If so, 15% was already more than these hosts feed on time, though we had chosen it to be safe.

The storm's median of 0.25 s is also above that release's 0.15 to 0.16 s, and there no switch host was over 60% busy. The hosts and the seed differ, so this may or may not be a regression. The two builds were not run side by side.
