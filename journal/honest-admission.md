# What admission counts

## Problem

`kestrel-1000` was admitted nearly whole, with 2.8 million tuples a window reserved, while the planner
expected 20 million against a budget of 6 million. Only rows were reserved, and the constants had been tuned
until it fitted. The scenario had never run.

## Options

| option | outcome |
|---|---|
| Reserve what the old model expects | It was off by 10 to 25 times either way for some kinds (`many_source_ddos`: 81,000 expected, 3,100 real; a network-wide `fragment_flood` report: 3,300 and 38,000), so it would have coarsened the wrong queries. |
| A new model, fitted to recorded windows at 200 and 1,000 switches | Chosen. A scan lists a share of volume ÷ cutoff, which depends on whether packets come in flows. On the 200-switch windows most kinds were within a factor of two. |

## What the run showed

Two windows at full size (seed 1), in one process with no shared budget, under a first form of the model:
1,730 queries whole and 270 coarse.

| second window | expected | real | inexact |
|---|---|---|---|
| whole | 4.5 million | 5.3 million | 5 |
| coarse | 0.05 million | 13.4 million | 203 |

- **Coarse queries cost most.** We had assumed that less room means fewer tuples. It means crowded cells, and
  a run that spends its node's whole pool on them. A coarse query that was throttled now rests.
- Reports on SYNs cost 1.5 times the estimate, and reports on rare packets a half to a fifth. The model was
  then corrected for both, but that plan was not run.
- Filling the budget with whole queries left no room for the last ones even at their coarsest, on paper. So 8%
  is kept for those.

## Why the target is out of reach

Cutoffs must add up to the threshold. A customer's `superspreader` has a threshold of 100 to 3,000, and a
report on SYNs or bytes a few packets a switch. On 1,000 switches most of those switches must list nearly all
that they saw, and each row of a busy host costs 1,000 tuples. 400 reports of about 10 rows need millions of
tuples before anything is ruled out.

With the budget made four times larger for planning, so that nearly all were whole, the first window at the full rate took
19 million tuples, of which customers' `superspreader` took 4.4 million. Two ideas were priced and not built. Letting
queries that differ only in threshold read one transcript would save most of the network-wide queries' 4 million. Listing an
entry with a chance in proportion to its count would make a scan's cost independent of the number of switches, and about
halve the reports' entries. Together they still leave the total well over the budget.

## Room that a newcomer must leave

An independent fault test added greedy queries until some were refused. Untouched queries fell from 100% exact to 85 to
88%, and stayed there. Admission had checked only bare needs, and a bare layout has no meters, so it fits with the last
stage full of registers. The plan then fell back to that layout, and every spill pool vanished at once.

Meters now always count, and a later query fits only at a thrift of 12, or the present one if that is higher. The price is
on `tofino1`: 481 of 500 queries are whole, against 490, but they have 750,000 spills against 114,000.
