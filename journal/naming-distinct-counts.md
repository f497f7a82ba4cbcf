# Naming a flood's distinct counts on a short budget

## Problem

In `kestrel-hostile` (seed 601, 200 switches, an eighth of the rate), the network-wide `many_source_ddos` named 7 to 11 victims on the rig, and 1,445 with ample tuples.
A count at three times its threshold is proved by about 130 samples, so 100,000 tuples should name about 700. A run with that many spent 92,000 on listing the same victims at all 20 hot switches.
It then began each key with a sample that was too thin, to see how dense the next must be.

## Design

A run that cannot list its view lists three hot switches. The summaries tell their part of all pairs, which gives a guess at each key's count. The run takes the thinnest sample that is likely to prove it,
from as few switches as have enough, and the largest keys first. A wrong guess costs little, as a benign key has few samples. When no key is left, it lists three more switches, at most twice, and then goes on as other runs do.
This replaced the search from a very thin sample, and its two constants.

## Measured

Rows named by one run on recorded windows, with [the pool of samples](sample-pool.md). Answers were not checked here.

| tuples | first window: before; after | second window |
|---|---|---|
| 100,000 | 0; 311 | 4; 677 |
| 400,000 | 6; 593 | 192; 1,544 |
| 3,000,000, before | 565 | 1,581 |

The first version stopped with tuples left, at 361 and 1,457 of 400,000: a key that three switches had shown was too light for a row of its own, so nothing asked for its sample. The row for 100,000 is of that version.

On the rig, with live plans and 12 windows of seed 601, this and the pool took the rows of `many_source_ddos` from 133 to 168 in `small-hostile`. They made no difference in `small-surge` (102 and 101) or `small-mixed` (17 and 16).

**The gain has not yet shown on real nodes.** On the rig, with the same recorded windows of 200 switches and the scheduler of seven ranks, the network-wide query named 3 and 21 victims, against 0 and 46 without this change.
Customers' queries named 288 in the second window, against 306. There the query is divided into parts that share their nodes with dearer results. We did not find out whether the parts lack tuples, or spend them before they begin to name.
