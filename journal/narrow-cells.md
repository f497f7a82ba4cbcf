# Narrower cells

## Problem

`datacenter` of `bench/shapes` was 62% exact, and every degraded result said `throttled`. But four times the registers gave 95% of all results on the same budget. A customer's query had 8 to 20 cells,
so nearly every cell was over its threshold, and a run fetched nearly every packet as a spill. With ample tuples a window took 900,000, against a budget of 150,000.

A cell held two counts of 32 bits, two sums of 48, a fingerprint of 16 and votes of 24 or 32, on switches that see 80,000 packets a window.

## Design

The planner gives each table widths that suit its traffic: see [the switch model](../docs/internals/switch-model.md#tables). A key is still stored whole.

The danger is a flood far beyond training, which saturates its cell. A pin lies in the same array as the cells' totals and has no use for the elector's bits, so it keeps wide counters for nothing.
Such a flood is therefore named in its first window, with a lower bound, and is exact once it is pinned. **That is a small loss:** its first window could be exact before, and cannot be now.
So switches that have a cell for every packet keep full widths, and a table that stays saturated gets them back at the next plan.

| bits of a cell in `datacenter`, both banks | before | now |
|---|---|---|
| count by address | 272 | 152 to 164 |
| sum by address | 480 | 310 |
| sum by pair of addresses | 544 | 372 |

That is 1.5 to 1.8 times less, and **not the half that we aimed at.** The whole key is now up to two fifths of a cell, and the rest is held twice, as a total and under the incumbent's name.
The emulator's rows keep their size, as it cuts a counter to its width at the seal. A packet takes one more OR, for the shorter fingerprint; that was not timed.

**Kestrel gains little.** Its switches need nearly the full widths, and its mean cell was already small. In the first plan of `kestrel-calm`, seed 1, that went from 222 to 218 bits, and there are 335,000 cells for 317,000.
The time to read the registers was not measured, and is unlikely to have moved much.

## Each change's gain

All are on seed 1, **which was tuned on,** with real unpaced processes, live plans and 12 windows. Every result was checked, and none was wrong. Each is one run, and runs of one build differ by about a point.
Tuples stay at the budget throughout, so a gain shows as exact results.

| exact share, % | `datacenter` | `drift` | `pulses` | `thin` | `nested` |
|---|---|---|---|---|---|
| before | 61.7 | 68.3 | 80.2 | 65.4 | 48.8 |
| narrow cells | 78.6 | 83.4 | 95.5 | 74.3 | 52.5 |
| and no repeats among a distinct count's spills | 83.1 | 83.1 | | | |

The second change is for tables whose cache was cut to nearly nothing, where a pair spilled three to five times. The agent may drop repeats, but a cell's bound fell only by the spills that came, so runs asked for them all.
Now a cell that lost no spill is settled once its spills have been gone through. Distinct counts missed 261 results of `datacenter` where they had missed 398, and 82 of `drift` where they had missed 110.

## New seeds

The method is the same, and "now" has both changes and [naming first](naming-first.md). `hosting`, `exchange` and `scrubbing` were 92.1, 98.7 and 98.5% exact before, on seed 1.

| exact share, % | seeds | before | now | thousand tuples a second: before; now |
|---|---|---|---|---|
| `datacenter` | 2101, 2102, 2103 | 64.2; 64.9; 63.5 | 86.9; **81.9**; 82.3 | 42.3; 40.9 |
| `drift` | 2101 | 69.5 | 83.3 | 19.8; 19.4 |
| `pulses` | 2101 | 84.6 | 96.9 | 26.0; 23.8 |
| `thin` | 2101 | 66.2 | 77.4 | 33.4; 32.7 |
| `nested` | 2101 | 49.5 | 54.0 | 19.3; 19.1 |
| `access` | 2101 | 96.7 | **75.1,** and 97.4 in a second run | 53.9; 52.9 |

**`access` showed a cliff.** A network is *small* while its busiest switch could spill every packet eight times, and only then may every table keep all its spills. That seed's switch is at the line, with 91,000 to 101,000 packets against 93,750.
The poor run fell from 5 to 100 degraded results a window at one plan, as it would if a summary had been over the line; we did not log that run's plans. The old build falls too: with 7% fewer `mirrors_per_second` it is 46% exact from the start.
A running network now stays small until it is twice over the line, and a saturated counter no longer counts as traffic. The table is from before that. **A network that starts just over the line still gets far too few spills.**

## What did not help

| option | `datacenter` | verdict |
|---|---|---|
| A count reads the table of a sum with the same keys. We tried it by adding the sum to those queries. | 81.1% of all results in 8 windows, against 80.1% | Not built. Each customer has a region of its own, so little is counted twice, and a count's cells become twice as dear. |
| Pins are cut less than cells: to a quarter at most; not at all | 78.7%; 76.3%, against 78.6% | We had guessed that pins were the better buy. |
| Anonymous cells for every distinct count of a small network | 78.5% | Their cost is their rows' pairs, and not their crowded cells. |
| No host rows and no prefix rows | 81.5% of all in 8 windows, against 80.1% | Within the noise, and they name a flood's victims. |
| No slots, with full widths | 61.6% of all in 6 windows | Worse. |
| No replanning | 79.9% of all, against 78.7% | Network-wide queries that can never be afforded do grow into the slots of others, but that costs about a point. |
| The agent lists only the keys whose spills add up to over a cutoff | | Not built. It would cure most of this, but its silence would bound a sum of mirrors, which [the rules forbid](draws.md). |

## What stands in the way

- **Registers still bind** in `datacenter`, `drift` and `thin`. `thin` has 46,000 bits a stage, which is 4 to 7 cells for a query. Bare counters with a few shared incumbents would be about five times finer, but need a new kind of reading.
- **`nested` lacks tuples.** Each tier reads the same hosts again, while the budget counts them once, so over a third of its queries are admitted coarse. Runs share answers only where their regions are the same.
- **A query with `previous` reads the last window again,** and `ratio_growth` misses about half its results in `drift`.
