# Pins for a surge, and room that running queries keep

## A pool of pins

Each query had its own pins: 1,024 for 4,000 victims, or 24 for a customer's 64. A table's pins are now a pool, in which a
query has a reservation and takes turns at the rest. `kestrel-surge` at a fortieth of the rate, seed 1, in one process with
a large budget for each run:

| the surge's third and fourth windows | own pins | pool |
|---|---|---|
| inexact results of 500 | 44, 47 | 30, 31 |
| exact, of those with rows | 79% | 89% |
| SYN counts that are inexact | 9 | 0 |

The second run also capped each run lower, which changes no count of SYNs. The first two windows stay at 52 to 58%, as no pin can be there yet.

A full pool in every table keyed by destination took a third of the registers. Tables behind a narrow filter now get a fifth.

What is left is 17 `superspreader` queries, sampled counts near their thresholds, and reports whose table's spills the surge had
drained. A count with rows now has up to 512 spills of its own.

| not built | why |
|---|---|
| One list of victims, pinned in every table | With the pool, each query pins its own by the same window. |
| Skipping hot destinations in tables keyed by source | Switches may hold different lists, so each answer must say what it skipped. It would clear `superspreader` from the third window of a steady surge, and nothing where victims change every two. |
| Slots that a heavy key claims in the pipeline | It needs a second name in every reading. It is the only cure that we know for the first window. |

## What newcomers may take

Sixty greedy queries, added to `small-storm`, of which about half were refused; 1,200 results of the 100 running queries, one process.

| | inexact | their tuples a window |
|---|---|---|
| no newcomers | 0 | 14,400 |
| spare room cut evenly, to a sixty-fourth | 17 | 39,300 |
| each keeps its registers, less one step | 10 | 16,800 |
| and its place in the pool of spills; coarse queries want few | 0 | 17,200 |

We first looked for a cut that harms nobody. There is none: a cache that is too small already lets more repeats through with every
slot that it loses.

Keeping everything would shut out all newcomers, since a plan hands out all that is spare. So a query keeps its room less one
step, and at most a sixteenth of its spare want. The price is that queries added one by one fill the switches sooner than the same
queries in one batch.
