# The fourth independent check

A tester who wrote none of the code recorded clients under faults, and tried the new features as a user would. The commit tested last was **b83ede75**, on one host.
No result, alert or answer about the past was wrong, missing, doubled, late or out of order. One small promise is broken: a retried change can get other advice on sampling than its first answer.
One more kind of table was misread, and is now refused.

## The check

Unlike [the third](third-independent-check.md), this one is kept, in `tests/independent/`. It needs root, takes about four and a half minutes, and is not part of CI.

```sh
cd tests && python3 -m independent ../build/needlepoint --seed 1001 --out /tmp/check
```

It takes nothing from the product, not even `reference`. It draws its own packets, writes five switches' captures, sends a router's sFlow at 1 in 8, and works out the true answers in Python. From `tests/faults` it takes only the HTTP client and the rules that cut links.

A run has 6 switches, 5 stream nodes, 3 planners and 3 etcd members, for 66 windows of 3 s. The traffic is a few thousand IPv4 packets a second, with attacks and two SYN surges on 4,000 hosts. An odd seed has few registers and a budget that the surges overrun.
Beside 16 standing queries, with tables, `every`, `previous` and `earlier`, clients add, edit and remove queries, race each other, drain switches and ask about the past. The router joins on the way, and loses some datagrams.

Switches first seal up to 2.3 s late. Then one node of each role at a time is killed, wiped, paused, slowed, cut off in one or both directions, or loses its large packets. At the end a whole role is out for 7 s.

| on b83ede75 | seed 1001 | seed 1002 |
|---|---|---|
| faults; changes | 44; 138 | 44; 139 |
| results; exact | 1,274; 781 | 1,202; 782 |
| results about the past; exact | 140; 70 | 126; 19 |
| events; early; before the close | 2,554; 526; 213 | 2,700; 468; 311 |
| the slowest result outside the outage | 3.6 s | 4.2 s |
| a stream node's peak; its share | 3,768; 4,000 | 19,455; 20,000 |

The two ran side by side on six cores of a shared host. Most results that were not exact had samples or a missing switch.

## The promises

They come from the brief, [results.md](../docs/reference/results.md), [alerts.md](../docs/operations/alerts.md) and the pages on the history and the recording.

| promise | outcome |
|---|---|
| Each query has one result for each window, in order. `watch`, a client that hops between planners, and the history have the same one. | held |
| It reaches `watch` within two windows, outside an outage. | held |
| It is exact, or its bounds hold the truth. One that reads samples is never exact. | held |
| Suspects are the answer on the switches that reported. | held |
| A slow switch or a surge costs a light query only time. | held |
| No healthy switch is named. | held, but see [the earlier runs](#earlier-runs) |
| Changes of queries, tables, drains and members start at the acknowledged boundary. | held |
| A retry is one change, and one of two racing edits wins. | held |
| A retry gets the first answer. | **broken** once in 249 retries, [in its advice](#what-was-found) |
| An acknowledged query survives, and each change is logged once. | held |
| No stream node takes more than its share, by its own count. | held |
| No node ends by itself, `node restart` misses nothing, and all recovers. | held |
| A question about the past gets one result for each window, which is exact or has true bounds. | held |
| `history --step` and `--percentile` are exact, or their bounds hold the truth. | held |
| Each event reaches each client once, and the webhook at least once. An alert starts once, and goes forward. | held |
| A certain alert, early or not, is a true row with lower bounds. A suspected key has passed a threshold. | held |
| Each row has a certain alert. A cleared key is absent, an absent one ends, and a peak is exact or a lower bound. | held |
| What 0.7.0 stored opens whole, and its cluster upgrades node by node. | [held](#the-upgrade) |

Every run also spoils copies of its own record with a wrong row, a silent undercount, a lost result, a late result, a false early alert, a lost alert and a wrong past. The checks caught all seven each time.

Not judged: admission, reservations, wrong clocks, live interfaces, IPv6 under faults, far or thin links, old disks, power losses and many hosts.

## Earlier runs

Ten runs on d02fdbd8, five on 3bffe717 and two on bb3c821e broke only the promise about advice, in eight of the 17. The very first also counted the end of its own `watch` processes, which was a fault of the recorder.

Five more runs started after their own traffic, as the host was busy. The checker wrongly took the cluster and its `earlier` query to be older than they were, and objected to their first windows. In one, the pauses that were due then ran together, so a switch was over 4 s late and rightly named.
The check now dates its captures after drawing them, and stops if the cluster still starts too late. Seeds 9 and 11 then passed. The other three were variants, which were not run again:

- Two had about twice the faults and changes. In one, four results named slow switches while a stream node was cut off. That fits a [known issue](bugs/slow-seeds-name-a-switch.md#still-open), and their bounds held.
- One had `start_hold = "9s"` and `suspected = false`. Eleven alerts began on fewer than three true rows. In the one that was traced, the window between two rows was in doubt, which by the manual does not restart that hold.

## The upgrade

On b83ede75, `faults run ample --upgrade-to` from 0.7.0 (51243532) held every promise. All 2,284 results were exact, and the slowest took 1.1 s.

A cluster of 0.7.0 also stored 36 queries, with tables, `every` and `earlier`, and 3,408 results, 30,509 events, 21 changes, a token and a drain. Its retention was 20 s, so most of that was in the archive. One of its tables would now be refused.
All read the same after `up` with the new build, and after `restore` of 0.7.0's backup, which only added its own entry to the log of changes. All 36 queries then gave exact results.

## The new features

| tried | commit | outcome |
|---|---|---|
| 300 random questions about the past with `--total`: negative sums, minima, maxima, ratios, `top` and second reduces | d02fdbd8 | The 30 exact ones were the truth, and the others' bounds held it. |
| `query test` of six shapes, and `inspect --from` | 3bffe717 | No window was decided wrongly. Exact counts were true, and estimates were within 0.2%. |
| The past of a switch that was removed and added again, and with a token that is limited to nets | 3bffe717 | The switch was counted or named as missing. The token got nothing outside its nets. |
| 17 sFlow routers: wrapping counters, changing and mixed rates, sub-agents, a restart, batches, drops, and doubled, reordered, cut or lost datagrams | d02fdbd8, 3bffe717 | Every live and past result held the truth. |
| `--step` and `--percentile` across edits, a removal, a drain, a stop and an overflow | d02fdbd8 | Each step was right, degraded or refused with a reason. |
| Bad times, steps, percentiles and victims | d02fdbd8 | Each got exit status 2 and a clear message. |
| About 70 ways to write ranges, and 80 random tables of them | d02fdbd8 to bb3c821e | See below. |

## What was found

- **Fixed in 55a7fe3b.** Two columns of a range under other headings than `first,last` or `start,end` matched only [one address of each range](bugs/unmarked-ranges.md), in an exact result. All such tables that were tried again are now refused.
- **Open.** `sampling_advice` is not part of the stored answer. Each planner takes an sFlow router's rate from the results that it has seen in the last two windows (`api/sampled_queries.cc`). So a planner that has just started gives no advice, and a retry there differs from the first answer. The verdicts themselves were always the same. By reading, there is also no advice while the router is drained.
- **Open, from the third check.** A table is refused if one row's prefix is also one of those that make up another row's range, though the narrower should have it.

Three things follow the manual, and may still surprise:

- Where two ranges overlap only in part, the longest prefix decides, which need not be the narrower range's.
- `--step` adds up minima, maxima and ratios too, and calls the sums exact.
- A question that begins before the cluster did covers only the cluster's life. With `--total`, only `start` and `seconds` show that.
