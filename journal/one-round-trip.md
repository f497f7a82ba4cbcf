# Fewer round trips and fewer tuples for each run

## Problem

A round trip to the switches takes 80 ms, and the target for a median result is 0.12 s. Only 56% of
results took one round, and 4% took four or more. Each section of a reply cost a tuple for its header.
In a surge, most tuples went to results that could never be exact.

## Method

`tuples_bench` on `kestrel-surge`, seed 3, at a quarter of the packet rate, with four `top` queries
added. One run could spend a tenth of the budget. We saved the switches' snapshots once and replayed
them for each change, so pins are those that the old reader asked for. Figures are a window's, for the
500 drawn queries in the third to fifth windows, before the surge. One seed, and we tuned on it.

## Floor

An exact value needs one tuple from each switch that saw the key, and silence proves nothing about an
entry over a switch's share of the threshold. Those entries are 480,000, and 200,000 of them belong to
`superspreader`: a threshold of 100 over 200 switches leaves half of them a cutoff of 0. The rows'
values and elements add very roughly 60,000. So the reader was within a third of the floor, and the larger
gain was in round trips.

## Steps

| step | tuples | one round | four or more | request items |
|---|---|---|---|---|
| before | 707,000 | 56% | 3.7% | 3.1 million |
| headers only for exceptions | 637,000 | 48% | 2.2% | 3.2 million |
| one tightening, one fetcher, and last window's keys in the first round | 705,000 | 66% | 1.9% | 4.8 million |
| standing bounds leave half of the spare room | 697,000 | 74% | 1.8% | 3.8 million |
| only keys that were near twice running; lower cutoffs for cheap views; small views listed whole | 676,000 | 77% | 1.3% | 2.5 million |
| higher cutoffs when tightening, and keys of one cell together | 643,000 | 77% | 1.7% | 2.5 million |

The old header also gave the largest entry left out, which is why dropping it cost rounds. Asking about
last window's keys, turned off and on at one point, gave 64% and 75% in one round, for 3% more tuples.

| tuples, rounds | before | after |
|---|---|---|
| top 100 destinations | 290,000, 3 | 131,000, 2 |
| top 100 sources | 314,000, 2 | 131,000, 1.3 |
| top 20 source networks | 168,000, 2 | 45,000, 1 |

`top` used to aim at 0.6 of the last k-th value, as a miss cost a scan at a quarter of that. Its bound
now follows the k-th value during the run, so a miss is cheap and it aims at 0.95.

| surge window | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| tuples before, millions | 10.2 | 10.3 | 5.2 | 5.2 |
| after | 2.8 | 2.8 | 2.0 | 2.2 |
| rows before | 8,157 | 8,370 | 9,457 | 9,535 |
| after | 11,836 | 11,794 | 13,446 | 13,516 |
| inexact results before | 82 | 78 | 28 | 29 |
| after | 82 | 78 | 28 | 32 |

The savings are spills of sums that had lost others, and scans of cells that had lost more than their
bound. No more results became exact: that takes pins or spills, which questions cannot supply.

## What failed

- **Asking about every key that was near.** Most get there by one large flow and are gone a window
  later. Requests grew by half, and reports still took two rounds, as new flows come each window.
- **A first scan sized by last window's surge** spent the whole budget evenly over the switches, and
  named nothing. It now starts with a short list. Then 4,000 pinned victims take about 130,000 tuples.
- **A thin sample for a count of 65.** Switches repeat each other's elements, so it looked plentiful
  and proved nothing. Small counts ask every switch for new elements instead.
- **Room for 60 unforeseen entries at each switch** was a small part's whole allowance, so
  `small-surge` named little. It is now a quarter of the budget at most.
- We guessed that a tightening should hold back 0.3 of what a key has shown. At 0.1 it took as many
  rounds and 20,000 fewer tuples. A second tightening changed nothing.

## Not done

A sampled distinct count within about a fifth of its threshold stays undecided: the switches hold only the
sample. The other misses before the surge were rows of unpinned keys whose spills were lost.
