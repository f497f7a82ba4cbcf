# The new build at full size

The new build is far more exact on `kestrel-1000-wide`, and more exact in the first window of a surge. In these few windows, mixed reaches its target for the exact share, the storm is on the edge of its own, and the other four fall short.
The new build also refuses three queries of `kestrel-1000`, names fewer rows in `kestrel-surge`, and has a slower median delivery in five of six scenarios.
**Each figure is from one short run, and none was checked against the reference.**

## Method

Old is 6580bca, which is 0.6.0's scheduler and switch with the rig. New is 5c6f23e0. Each cell reads old → new.
They ran in turn on a virtual machine with 32 cores of an AMD EPYC and 128 GiB, which ran nothing else. Its host had other tenants.
The mode is `virtual time, live plans`, with all windows counted, at the scenarios' own packet rate, registers and budget. The seed, 853, was fresh.

The storm ran for five windows, and the others for three. In surge, hostile and mixed, window 0 has no surge, and windows 1 and 2 are the surge's first two.

```sh
printf 'base = "%s/scenarios/kestrel-surge.toml"\nseed = 853\nsurge.start_window = 1\n' "$PWD" > surge.toml
build/rig run --scenario surge.toml --windows 3 --plans live --most-drift 0 \
    --cache recording --out results.jsonl --stats stats.json
```

## Exactness

A degraded result that lists no rows may or may not have true ones. So the share of results with rows is a range: its low end takes all of those to have rows, and its high end none.
The nine results that the refused queries lack count like them. The targets are for the lower of the two shares, over 20 windows and on the worst of three seeds.
These runs give much more weight to the first window of a run and of a surge, so they neither prove nor rule out a target.

| scenario | exact, % of all | exact, % of those with rows | target, % | rows named by alert queries | refusals; target 0 |
|---|---|---|---|---|---|
| surge | 92.4 → 96.6 | 71.7 to 77.9 → 87.4 to 95.2 | 99 | 17,970 → 15,763 | 0 → 0 |
| hostile | 84.8 → 92.3 | 55.9 to 64.7 → 77.4 to 88.1 | 94 | 10,254 → 12,634 | 0 → 0 |
| mixed | 97.4 → 98.3 | 85.6 to 93.5 → 90.2 to 96.0 | 90 | 4,617 → 27,690 | 0 → 0 |
| 1000-wide | 54.2 → 96.1 | 11.4 to 57.0 → 77.7 to 97.6 | 98 | 4 → 6 | 1 → 0 |
| 1000 | 78.3 → 81.3 | 25.0 to 82.0 → 33.1 to 79.4 | 85 | 6 → 6 | 0 → 3 |
| storm | 99.9 → 99.9 | 99.5 to 100.0 → 99.5 to 100.0 | 99.5 | 12 → 12 | 0 → 0 |

In the surge's two windows alone, the share of all went from 88.6 to 94.9% in surge, from 77.3 to 88.6% in hostile, and from 96.4 to 97.6% in mixed.

## Cost and delivery

| scenario | million tuples a second | their peak | budget idle while throttled, % | requests a window, MB | stream CPU a window, s |
|---|---|---|---|---|---|
| surge | 0.973 → 1.053 | 1.81 → 1.81 | 35 → 30 | 186 → 94 | 28.1 → 20.8 |
| hostile | 1.215 → 1.199 | 1.83 → 1.81 | 39 → 40 | 204 → 146 | 28.8 → 21.6 |
| mixed | 1.029 → 0.940 | 1.79 → 1.71 | 49 → 53 | 149 → 182 | 18.7 → 26.1 |
| 1000-wide | 5.506 → 5.833 | 6.87 → 9.27 | 46 → 42 | 1,362 → 1,150 | 262.9 → 174.7 |
| 1000 | 1.378 → 1.666 | 1.73 → 1.86 | 32 → 19 | 751 → 594 | 74.7 → 62.3 |
| storm | 0.265 → 0.272 | 0.90 → 0.99 | not throttled | 74 → 43 | 5.1 → 3.7 |

The targets are 0.2 million tuples a second for the storm, and 300 MB and 150 s for 1000-wide. These runs miss all three. No cluster or node went over its budget, and no result was late in virtual time.

| scenario | delivery p50, s | p99, s | target on the wall clock: p50, p99 | the rig's peak memory, GB |
|---|---|---|---|---|
| surge | 0.146 → 0.197 | 2.620 → 2.640 | 0.15, 2.0 in the surge | 12 → 18 |
| hostile | 0.213 → 0.285 | 2.880 → 3.239 | none | 13 → 20 |
| mixed | 0.132 → 0.189 | 2.480 → 1.925 | none | 10 → 18 |
| 1000-wide | 2.610 → 0.282 | 4.005 → 3.000 | 0.25, 3.5 | 34 → 73 |
| 1000 | 0.845 → 1.165 | 3.455 → 4.005 | none | 24 → 64 |
| storm | 0.099 → 0.123 | 0.500 → 0.711 | 0.10, 0.35 | 9 → 16 |

Counting a window of 1,000 switches took about 40 s with the old build, and 60 s with the new. In the storm both took about 29 s. The causes of that and of the added memory were not looked for.

## By window

| window | exact | exact with rows | degraded, with listed rows | degraded, without | rows named by alert queries | entries that cover all keys | million tuples | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| surge, 0 | 500 → 500 | 77 → 77 | 0 → 0 | 0 → 0 | 1 → 1 | 0 → 0 | 0.99 → 1.03 | 182 → 251 | 772 → 963 |
| surge, 1 | 394 → 465 | 76 → 139 | 76 → 13 | 30 → 22 | 7,470 → 6,030 | 15 → 15 | 4.07 → 4.39 | 102 → 120 | 2,675 → 2,885 |
| surge, 2 | 491 → 483 | 136 → 138 | 6 → 5 | 2 → 11 | 10,499 → 9,732 | 1 → 6 | 3.68 → 4.03 | 101 → 205 | 2,620 → 2,630 |
| hostile, 0 | 499 → 499 | 77 → 77 | 0 → 0 | 1 → 1 | 1 → 1 | 0 → 0 | 2.48 → 2.36 | 190 → 265 | 1,325 → 1,665 |
| hostile, 1 | 335 → 426 | 69 → 156 | 121 → 34 | 44 → 40 | 2,301 → 3,773 | 24 → 24 | 4.77 → 4.45 | 209 → 305 | 4,005 → 4,005 |
| hostile, 2 | 437 → 459 | 143 → 161 | 37 → 19 | 25 → 21 | 7,952 → 8,860 | 11 → 12 | 3.67 → 3.96 | 285 → 301 | 2,625 → 2,950 |
| mixed, 0 | 497 → 498 | 76 → 76 | 0 → 1 | 3 → 1 | 1 → 1 | 0 → 0 | 2.50 → 2.41 | 207 → 331 | 1,310 → 1,510 |
| mixed, 1 | 481 → 484 | 75 → 77 | 10 → 9 | 9 → 7 | 1,775 → 13,844 | 0 → 0 | 3.69 → 3.10 | 99 → 170 | 2,640 → 2,620 |
| mixed, 2 | 482 → 491 | 80 → 86 | 6 → 0 | 11 → 8 | 2,841 → 13,845 | 0 → 0 | 3.06 → 2.93 | 107 → 139 | 1,840 → 2,085 |
| 1000-wide, 0 | 628 → 1,913 | 71 → 265 | 111 → 8 | 1,261 → 79 | 0 → 1 | 86 → 46 | 16.91 → 19.08 | 2,865 → 516 | 4,115 → 3,570 |
| 1000-wide, 1 | 1,004 → 1,926 | 101 → 272 | 97 → 4 | 899 → 70 | 0 → 1 | 62 → 41 | 15.34 → 16.83 | 2,605 → 229 | 4,005 → 3,015 |
| 1000-wide, 2 | 1,620 → 1,929 | 180 → 270 | 58 → 8 | 321 → 62 | 4 → 4 | 50 → 40 | 15.95 → 16.16 | 2,000 → 238 | 3,465 → 2,685 |
| 1000, 0 | 1,583 → 1,623 | 145 → 172 | 48 → 61 | 369 → 313 | 1 → 1 | 117 → 111 | 4.10 → 4.92 | 1,250 → 1,245 | 3,095 → 4,095 |
| 1000, 1 | 1,522 → 1,596 | 135 → 174 | 27 → 60 | 451 → 341 | 1 → 1 | 117 → 114 | 4.19 → 4.84 | 1,185 → 1,165 | 3,845 → 4,005 |
| 1000, 2 | 1,594 → 1,658 | 153 → 210 | 20 → 23 | 385 → 315 | 4 → 4 | 117 → 112 | 3.93 → 4.85 | 605 → 685 | 2,955 → 3,525 |
| storm, 0 | 500 → 500 | 77 → 77 | 0 → 0 | 0 → 0 | 1 → 1 | 0 → 0 | 0.95 → 1.00 | 181 → 248 | 546 → 1,064 |
| storm, 1 | 500 → 500 | 79 → 79 | 0 → 0 | 0 → 0 | 3 → 3 | 0 → 0 | 0.78 → 0.79 | 87 → 109 | 580 → 609 |
| storm, 2 | 499 → 499 | 78 → 78 | 0 → 0 | 0 → 0 | 3 → 3 | 0 → 0 | 0.69 → 0.69 | 83 → 120 | 373 → 365 |
| storm, 3 | 500 → 500 | 77 → 77 | 0 → 0 | 0 → 0 | 2 → 2 | 0 → 0 | 0.77 → 0.80 | 84 → 120 | 501 → 652 |
| storm, 4 | 498 → 498 | 79 → 79 | 0 → 0 | 2 → 2 | 3 → 3 | 0 → 0 | 0.77 → 0.78 | 88 → 121 | 318 → 612 |

## The largest remaining causes

These count degraded results. "Other" is `refining`, `overflow` or both.

| scenario | `throttled` | `coarse` | other | the new build's largest kinds |
|---|---|---|---|---|
| surge | 22 → 40 | 0 → 0 | 92 → 11 | superspreader 23, many-source DDoS 10, suddenly popular 9 |
| hostile | 69 → 73 | 0 → 0 | 159 → 42 | superspreader 39, many-source DDoS 31, suddenly popular 22 |
| mixed | 8 → 7 | 4 → 0 | 27 → 19 | many-source DDoS 10, UDP amplification 5, carpet bombing 5 |
| 1000-wide | 2,744 → 36 | 2 → 165 | 1 → 30 | superspreader 134, slow connections 24, many-source DDoS 14 |
| 1000 | 471 → 354 | 828 → 758 | 1 → 1 | superspreader 351, SYN flood 148, incomplete flows 127, carpet bombing 121 |
| storm | 0 → 0 | 0 → 0 | 2 → 2 | many-source DDoS 2 |

- With 1,000 switches, coarse admission is now the largest cause. In 1000-wide it is nearly all new, and 98 of its 165 results are superspreaders. The mean load there is only 58% of the budget.
- In surge and hostile, throttling is the largest cause, mostly of distinct counts. Yet 30 to 40% of the budget is idle in the throttled windows.
- The second window of the plain surge got worse: 16 degraded results against 8, and 6 entries that cover all keys against 1. The target is none.

## What was checked, and what was not

The two builds were compared with each other. The 14,465 results that both call exact have the same rows. In the 3,077 that only one calls exact, every key that the other lists is in the exact answer.
A fault that both builds share would pass this test.

- The reference and `check` did not run. So wrong, doubled or out-of-order results are not ruled out, and bounds were not tested.
- Rows named by alert queries are a count. The number of true attack rows is unknown, so the targets for rows named cannot be scored.
- The refusals' names and reasons were not kept. The old build's one in 1000-wide cost no result, so it was probably of a change to a query.
- Delivery is in virtual time, with no charge for CPU and no limit on links. It says nothing of lateness on the wall clock.
- Requests, idle budget and CPU are totals of a run, which the rig does not give by window. CPU includes the start, and leaves out sockets.
- No other seed ran, nor a surge's later windows, hostile's change of victims or mixed's second flood.
