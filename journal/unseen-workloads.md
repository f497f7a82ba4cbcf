# Workloads that the planner was not tuned on

The planner and the scheduler were tuned on the Kestrel scenarios, so their figures there say little
about another network. `bench/shapes/` has five workloads written from the user documentation alone.
The aim was 90% exact results where the true answer has rows. Two of the five reach it, and only one
of the three that were held out. No run gave a wrong, missing, doubled or misordered result.

## Method

| workload | traffic | switches | queries | budget, tuples a second | register bits a stage |
|---|---|---|---|---|---|
| `hosting` | scenario: steep skew, swinging rates | 12 | 387 | 34,158 | 136,633 |
| `access` | captures: uneven switches, 30% of flows sprayed over them | 16 | 235 | 66,424 | 199,274 |
| `exchange` | scenario: nearly flat, both IP versions | 30 | 377 | 148,059 | 236,894 |
| `datacenter` | captures: bursty hosts, 80% of flows sprayed | 8 | 314 | 49,649 | 223,422 |
| `scrubbing` | scenario: overlapping floods and a surge | 20 | 492 | 116,687 | 210,037 |

The last two columns are for seed 7301. Each workload has attacks and runs for 12 windows.

- **Queries.** Customers own two of the busiest prefixes each. Their queries are plain and low
  thresholds, bands, ratios, anti joins, two-level reduces, distinct counts and top lists. Four or five
  more watch the whole network. Most thresholds are set so that 1 to 15 keys pass in the first window,
  or 40 for the whole network. So over 80% of results have rows.
- **Budget.** For each filter and set of keys that a query first groups by, the reference counts
  `distinct switch, KEYS` in every window. Queries with the same filter and keys count once, and so do
  customers that overlap on a table keyed by destination. The budget is half of the mean window's sum.
  The two stock queries that a scenario aims its attacks at add nothing to it.
- **Registers.** The 16 stages hold 128 bits for each key that the mean switch sees, and 96 in
  `datacenter` and `scrubbing`.
- **Score.** A refused query misses every window in which it has rows. On seed 1 the floor is 2% to 12%
  of the budget. It leaves out some queries and the cost of ruling keys out, so it does not prove that
  90% is within reach.
- **Held out.** Only `hosting` and `access` were run while the product was being changed. The other
  three ran only on the baseline build until the table of fresh seeds.

```sh
bench/shapes/measure.py hosting access exchange datacenter scrubbing --seed 7301 [--program BASELINE]
```

## First figures: seed 1

"First" is the commit "Lead `packets > A or bytes > B` with one counter".

| workload | baseline | refused, coarse | first | refused, coarse |
|---|---|---|---|---|
| `hosting` | 44.2% | 193, 8 | 39.1% | 208, 6 |
| `access` | 73.2% | 49, 10 | 68.1% | 51, 10 |
| `exchange` | 58.9% | 135, 15 | held out | |
| `datacenter` | 47.7% | 107, 22 | held out | |
| `scrubbing` | 81.8% | 57, 4 | held out | |

Admission caused most of the loss: 90% and 94% of the admitted queries' results were exact. In
`hosting`, 99 of 120 plain byte thresholds were refused, though those that got in and were looked at
reserved about 70 tuples a window of 100,000. Some small top lists were planned as mirrors, at 2,000
tuples each.

## Fresh seeds: 7301 / 7302

"Final" is the commit "Survive a fetch with no switch to ask, and wait for a peer that lacks only the
store". Each figure is one run.

| workload | baseline | refused | coarse | final | refused | coarse |
|---|---|---|---|---|---|---|
| `hosting` | 45.8% / 44.9% | 192 / 196 | 8 / 7 | **38.5% / 39.7%** | 3 / 84 | 209 / 122 |
| `access` | 75.9% / 71.5% | 36 / 49 | 16 / 12 | **91.3% / 91.9%** | 0 / 0 | 0 / 0 |
| `exchange`, held out | 61.2% / 58.7% | 125 / 130 | 22 / 26 | **95.6% / 96.1%** | 0 / 0 | 4 / 4 |
| `datacenter`, held out | 46.0% / 45.9% | 113 / 117 | 17 / 13 | **41.0% / 44.5%** | 0 / 0 | 152 / 147 |
| `scrubbing`, held out | 85.4% / 87.1% | 49 / 43 | 9 / 10 | **84.4% / 88.8%** | 0 / 0 | 3 / 2 |

`hosting` and `datacenter` are worse than on the baseline. The final build's runs take about twice the
CPU time, with more queries running.

## The cliff in admission

"Final" made either a few queries coarse or half of them, citing `register_bits_per_stage`. When
registers are short, the planner halves every query's cells until all fit. Each halving costs tuples,
and once the sum passed the budget, by any amount, it gave up the even cut for all. The solver then
filled the registers with uncut queries, and the rest found no room. So the reason was true of the last
step, but the cause was a lack of tuples. Keeping 30% of the budget for surges, up from 10%, took
`datacenter` over that edge. That share stays.

Now each cut leaves out the queries with the most tuples for their worth, until the rest are within the
budget. That alone admitted fewer queries whole than the solver in 4 of 16 small trials, so where tuples
were short the planner makes both plans and keeps the one that is worth more. The commit is "Cut queries
evenly even when a few have no tuples".

| workload, seeds 7301 / 7302 | final | refused | coarse | with the fix | refused | coarse |
|---|---|---|---|---|---|---|
| `hosting` | 38.5% / 39.7% | 3 / 84 | 209 / 122 | **69.9% / 71.9%** | 0 / 0 | 10 / 9 |
| `datacenter` | 41.0% / 44.5% | 0 / 0 | 152 / 147 | **55.0% / 57.8%** | 0 / 0 | 0 / 0 |

Each figure is one run. `datacenter` was no longer held out for this change, and neither seed was fresh.
The other three workloads were not run again. `kestrel-storm` still admits all 500 queries whole.

## What still misses

The shares by kind are for seed 7301 on "final", before that fix.

- **Network-wide queries.** 21 of the 24 are never exact: they are coarse or throttled in every window.
  In `hosting`, the coarse form of a byte threshold caught only hosts over 900 MB a window.
- **Customers' distinct counts.** Sources by host are 7% exact in `hosting` and 22% in `datacenter`,
  mostly `throttled`, and 16% in `scrubbing`, with `overflow` and `refining`.
- **Throttling with budget to spare.** The mean load is 66% to 75% of the budget in all five.
- **Byte thresholds and top lists in `scrubbing`** are 74% and 73% exact, mostly `refining`.

At the earlier commit, both runs of `datacenter` had one or two results with `switch_missing`, though
nothing had failed. None of the final build's ten runs did. `check` leaves such windows out of its exact
share, so the script adds them back.

## A wrong first size

The first versions had an eighth to a third of the packets. `hosting` then had 40,000 keys for 387
queries, so its true rows alone came near the budget by a rough estimate, and it was 27% exact. The
traffic was raised before any figure above was taken.

## Details as built in 0.8.0

```sh
bench/shapes/measure.py hosting access exchange datacenter scrubbing --seed 7
```

These networks are unlike Kestrel's. Each has 8 to 40 switches, 200 to 500 queries and tight registers. Its budget is half of what sending every key from every switch would take.
The script runs 12 windows, checks every result, and prints the exact share, the refusals and the reasons for each kind of query. Each workload takes 60 to 140 core-seconds.

Four more share one network and its queries, and each adds one difficulty:

| workload | difficulty |
|---|---|
| `drift` | Training has a quarter of the packets, and 60% of the nets then exchange their rates. |
| `pulses` | The last second of each window has 60 floods, each on a new victim. |
| `thin` | 300 victims get a few SYNs at each of 40 switches. |
| `nested` | Three tiers of resellers hold the customers, and 8 to 20 keys pass each threshold. |

`--program FILE` runs another build, `--keep DIR` keeps the inputs and logs, and `--floor` adds the
fewest tuples that could give the true results. The exit status is 1 if a run fails or a result is wrong,
missing, doubled or out of order.
