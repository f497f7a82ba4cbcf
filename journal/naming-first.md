# Naming a flood's victims before listing them everywhere

## Problem

In `small-hostile` the three network-wide counts of SYNs named about 70% of their victims, though two switches see two thirds of the flood. A trace of the rounds showed why.
A part that had been exact in the last window, or was new, began with a long list from every switch. It spent 1,270 tuples on 72 names, and the scheduler then had no more for it.

## Design

A part of a count now begins with one entry from each switch, and a long list only from those that stand out by their packets. It names its keys, and goes on to values if tuples are left.
Where a grant is too small for all the hot switches, it asks only as many as can name the next victims, and all but one of them pass over the cells that have a name.

## Measured

These ran on the rig, with seeds that were tuned on. Each is one run, and only those with live plans were checked.

| | before | now |
|---|---|---|
| `small-hostile`, seed 1, one recording: rows in the flood's first four windows | 2,546; 2,611; 4,090; 3,876 | 3,130; 3,198; **3,170**; 3,804 |
| the same, 20 windows with live plans: attack rows named; exact share, % | 57.2; 81.1 | 59.4; 81.1 |
| `small-surge`, likewise, and checked | 74.2; 90.9 | **73.2; 89.9** |
| `small-mixed`, likewise, and checked | 87.2; 93.4 | **85.0; 92.6** |
| `kestrel-surge` at a fortieth of the rate, seed 3, one recording: rows in the first window | 13,338 | 13,504 |
| the same: million tuples in that window; p99 of delivery, s | 3.98; 1.68 | 4.04; 1.86 |

**So no gain is proved:** two scenarios are a little better and two a little worse, all near the noise. It was taken out again, and is kept as [a patch](trials/naming-first.patch).
With all changes and this one, the new seed 2101 is 97.8% exact with 96.2% named in `small-surge`, 81.9% and 77.3% in `small-hostile`, and 96.4% and 97.4% in `small-mixed`, which had 96.1% and 97.4% before.
[Narrow cells](narrow-cells.md) and fewer repeats had taken `small-hostile` from 55.3% named and 79.8% exact to that scenario's first figures.

**A wrong guess** was that the waste lay in the lists of runs that had already given up on values. Changing only those left the first two windows as they were, to the row.

## What stands in the way

- **Distinct counts.** They are 60 of the 93 degraded results with rows in `small-hostile`. Its network-wide one has about 1,000 victims, and each takes at least 130 samples, where a window has 120,000 tuples for all queries.
  A victim near its threshold takes all its pairs. One switch's registers cannot give a lower bound for the network, as several switches can see one pair.
- **Grants.** A part of a flooded count got its first grant a second after the close, and then a few hundred tuples a round. The nodes took 85,000 of the window's 120,000.
- **A result that is divided loses its first lists,** about 2,000 tuples for each query in `small-hostile`.
