# What a switch keeps for a key that it was not told about

## Problem

A victim must be named in the first window of its attack, and no packet may go uncounted. Prefix zoom
names it four levels later, and each level takes two windows, since what window W reveals can change
tables only at W+2.

## Options

| option | first window | state in the data plane | outcome |
|---|---|---|---|
| Prefix cells, zoomed by fixed steps | a /8 | blocks of cells for each zoomed prefix | Built; it is `--strategy sonata` and `fixed-refinement`. docs/reference/performance.md has its tuples. |
| Hashed cells; once a cell passes a gate, later packets claim exact slots | the key, if a slot is still free | a gate for each region, set from the threshold | Not built. On paper, every small key in a passed cell claims a slot too, and a home switch passes its gate in a few percent of cells all the time, so an attack that starts late in a window finds the slots full. |
| Hashed cells, each with one incumbent key chosen by majority vote | the key | no threshold at all | Chosen. |

The vote only decides when to seat a new key. Counts go under a name on a whole-key match alone, so the
incumbent's count is a true lower bound and the cell's total less that count is a true upper bound for
every other key. It costs about 136 bits a cell for an IPv4 count, against 32 for a bare counter.

## What we got wrong

**Pins were cut along with cells.** When memory was short, the planner scaled every want down alike. The
first full-size run (kestrel-calm, 200 switches) had 11 to 37 inexact results a window. In a network-wide
report, a key at a third of the threshold sat unpinned in a cell with two thirds of a threshold of other
traffic. Rank weights of 1/(r + 100) are flat at the top, so several hundred keys are that close. Pins
are now cut last.

**Spill quotas were by region.** Every switch runs the same program, so each region's quota had to suit
its home switch, which sees about 15% of it, while 190 switches see 0.2%. Quotas ran out at home and lay
idle elsewhere, and distinct followers (`carpet_bombing`'s hosts) stayed undecided for good. Regions now
draw on a pool for their table. At the same time the assumed rate of mirrors went from 100,000 to 250,000
a second; we did not measure the two apart. With these and the pins, the next run had 1 to 3 inexact
results a window, among the 424 to 435 whose logs we had.

**Incumbents everywhere.** A customer's `superspreader` has a threshold of 100 to 1,000 over 200 switches,
so a cutoff is one packet and any two sources in a cell break it. Those 30 queries took 560,000 of
1,370,000 tuples a window. Only more cells help, so their tables now have anonymous 16-bit cells, eight
to an ordinary one, and spills name the keys. We expected 130,000 tuples and got about 300,000: a heavy
source really does show twice at many switches, and no number of cells hides that.

## Details as built in c54366f8

### Tables

A cell also holds one whole key, the **incumbent**, and what that key has added since it was chosen. An **elector** chooses it
by majority vote over 16-bit fingerprints. Votes are weighted by the table's last sum. Without a sum, the incumbent's packets
get four votes each, so that it outlasts equal rivals. Counts go under a key's name only if the whole key matches, so two keys
with one fingerprint cost only precision. A distinct table can be **anonymous**: its cells are bare counters, and only spills name its keys.
