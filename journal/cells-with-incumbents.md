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

## Details as built in 0.8.0

### Tables

| Kind | Counts | Spills to the agent |
|---|---|---|
| reduce | packets, and sums, minima and maxima of fields | packets of other keys than the incumbent, and an ousted incumbent's counts |
| distinct | key-element pairs that seem new | each such pair |
| mirror | packets | each packet |

A cell also counts one key by name, its **incumbent**. An **elector** chooses that key by a majority vote among the cell's packets, so it is usually the heaviest.
The vote sees only fingerprints of 8 or 16 bits, but a packet counts under a key's name only if the whole key matches.

A distinct table counts pairs of a key and an **element**, such as a host and one of its sources. It can first sample the pairs by a secret hash, and drop the repeats that it finds in a cache.
The cache can forget a pair, which then counts again, but it never drops a new one. For flows, each of its sets keeps the two latest pairs, unless they are wider than 95 bits.
A band that only compares its count holds a secret hash of 95 bits in place of a wider pair. That drops a new pair with probability [under 10⁻¹⁶](customers-at-full-size.md#the-bound-for-hashed-pairs) in 2⁴⁰ packets, and `sampled_distinct = false` turns it off.
Where a key has at most 256 possible elements, a pinned key gets an exact bitmap instead.

Counters saturate instead of wrapping, and a reading says when one has. A count has 32 bits and a sum 48, unless the switches have too few registers to give each packet of a window a cell.
The planner then gives tables **narrow cells**, whose counters hold twice the table's traffic at the busiest switch, and eight times its highest threshold. A pin needs no elector, and uses those bits to count 4,096 times as much.
So a flood that saturates its cell is named at once, and exact once it is pinned. If a table goes on saturating, it gets full counters. Long tables always have them.

### Pins

Each query has some pins reserved in each table that it uses. Beyond those, queries take turns at the table's free pins, and keep them for four windows after they last asked.
A key that is pinned for one query is pinned for all that read the table. Pins change only at a window boundary, as far as `entry_writes_per_second` allows, and they survive a change of program.
