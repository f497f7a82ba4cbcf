# One rule for all claims on spills

## Problem

A switch's spills were divided four ways: tables' own pools, a pool for counts with falling floors, a pool of samples, and a cap for dense samples. All rested on the plan's estimates,
which are 20 times too low at small sizes and up to 60 times too high at the full one. Three things showed it:

- A flood [took the spills of queries that it missed](bugs/surge-takes-spills.md).
- In the `hosting` workload, three coarse network-wide queries wanted 1.5 million spills at one switch. They could never be whole, but they took the pool, so regions that wanted a few spills lost some. 39% of the results with rows were exact.
- At the full rate of `kestrel-hostile`, the busiest switch held 480,000 to 600,000 of its 750,000 spills, while samples near their thresholds were thinned.

## Design

There is one pool, a token bucket. A spill's rank is the logarithm of what its claim has just wanted at this switch, less that of its worth, and each rank has a floor in the bucket.
So the plan supplies only worths. [The switch model](../docs/internals/switch-model.md#spills) has the rule. For counts, which need all their spills or none, it is the greedy answer to a knapsack: the largest for its worth goes first.

| other options | why not |
|---|---|
| Better estimates | One program serves all switches, and each is home to other regions. |
| Each switch sets quotas from its last window | It needs a history across programs, has none at a start, and takes a lasting flood for usual. Not built. |
| No pool, and only fair queueing in each second | It is the best use of the mirrors, but it would lift the limit on a window's quotas and pools. |

## What it took

At switches 185 (the busiest) and 167 (a hot one) of `kestrel-hostile`, seed 601, at the full rate, in the window where the surge begins.

| version | SYN regions lost at 167, of 115 | spills of the sources' table there | what was wrong |
|---|---|---|---|
| A dense sample ranks by its entry's count | 43 | 278,000 | All victims start from 0 together, and emptied the bucket before any looked heavy. |
| It ranks by the entry's rate; the bucket fills smoothly | 4 | 125,000 | A region counted for up to its whole table, so large customers ranked like claims of four times their size. |
| A region counts for a sixteenth of its table | 11 | 201,000 | About 60,000 were network-wide dense samples, which no budget can fetch. They now rank 8 times lower. |

Two faults came from the emulator, and not from the rule. Lanes are read in turns of 30 ms, so the bucket filled in lumps of a sixth of its depth, and the worst ranks took those.
A quiet table's updates also waited for a quarter of a batch, and then asked all at once.

The quota comes after the pool, and not before it. It then carries a region through the moment when a flood begins and has no high rank yet.

## Results

On the rig, with virtual time, live plans and every window counted. Seed 601, 12 windows. These are of the first version in the table above.

| exact, of results with rows | before | after |
|---|---|---|
| `hosting` | 39.5% | 91.2% |
| `scrubbing` | 81.5% | 99.0% |

No result there is `refining` or `overflow` any more. What is left is `throttled` or `coarse`.

In `kestrel-hostile` at an eighth of the rate, the surge's first three windows had 33, 17 and 29 degraded results with rows before, and 32, 14 and 24 after. The second run had only 180,000 mirrors a second, to stand for the counts' spills at the full rate.
Samples near their thresholds are now nearly all whole. We had expected that to gain more, but most of those keys lie where even a whole sample cannot decide.

On seeds that nothing was tuned on, with all answers checked and none wrong. The later build also has a change to how the scheduler treats light results.

| exact; attack rows named, % | mode | before | after |
|---|---|---|---|
| `hosting`, seed 731 | real processes, unpaced | | 94.1 |
| `scrubbing`, seed 731 | the same | | 98.6 |
| `small-storm`, seed 711 | the rig, live plans, all counted | 99.8; 100 | 99.8; 100 |
| `small-surge` | the same | 95.1; 66.5 | 95.1; 67.2 |
| `small-hostile` | the same | 79.0; 39.7 | 87.3; 43.5 |
| `small-mixed` | the same | 94.5; 64.1 | **93.3; 48.2** |

The loss in `small-mixed` shows without the scheduler's change too. `udp_amplification` is throttled in the second flood, and we did not find why. On seed 712, unchecked, it named about a fifth more rows than before, with two more degraded results.

`kestrel-hostile` then ran at the full rate on the rig, with live plans, for one calm window and two of the surge. That was seed 731, unchecked, and with no run from before to compare.

| degraded results that name a row | calm | the surge's first window | its second |
|---|---|---|---|
| all | 0 of 69 | 38 of 178 | 21 of 165 |
| network-wide | | 5 | 6 |
| customers', throttled | | 15 | 2 |
| customers' distinct counts, otherwise | | 11 | 9 |
| customers' counts and `carpet_bombing`, otherwise | | 7 | 4 |

That suggests about 89% over 20 windows, against the target of 94%. `kestrel-surge` at an eighth of the rate (seed 601, unchecked) had 8, 7 and 1 in its first three windows.

## What did not help

- **Denser samples for customers.** We doubled them for `many_source_ddos` and, by mistake, made them eight times as dense for `suddenly_popular`. The thin samples then overran the pool, and the first window had 47 degraded results for 32. Doubling alone is untried.
- **Bounding a victim by its SYNs,** as its packets are known only once it is pinned. By the keys in doubt it would settle about one degraded result in six, since a large customer also has a victim just over the threshold. Not built.

## Costs

The count of thin pairs now takes a unit for each table that has a reserve of samples, and ranks take 128 ternary entries and 8 bits of metadata for each table. Neither was charged before.
The busiest switch holds about 610,000 spills, of a pool of 600,000 and its quotas.
`switch_bench` on `kestrel-calm` gave 13.7 million packets a CPU second both before and after, as the mean of four windows on a busy machine. Several threads were not timed.
`tofino1` with the solver off made as many queries coarse, and refused as many, as before.

## Details as built in c54366f8

### Spills

A spill tries the switch's **pool** first. If that refuses it, it uses its region's **quota**, which nothing else can take.

The pool is a token bucket that holds a sixteenth of a window's spills, and fills at an even pace. Each spill has a **rank**, and the higher that is, the fuller the bucket must be to pass it.
The rank is the logarithm of the spills that its claim has just wanted, divided by what the plan says the claim is worth. So a flood is refused before a quiet region is, in its own table or in another.

| A spill of | Belongs to the claim of |
|---|---|
| a region with no reserve of samples | the region. That counts for at least a sixteenth of its table, up to eight times its own rate. |
| a sampled region's *thin sample*, which is 16 times thinner than its own | that thin sample, at the highest worth |
| the rest of its sample | the cell or pin, at the thinnest of four nested samples that the pair is in. Heavy victims therefore lose their dense samples first. |

A reduce region that loses a spill gets no more in that window, and a distinct one is then worth a quarter.

Some tables have a pool of their own in place of the switch's, which they use after their quotas and at any pace. They are mirrors, the tables of a plan without training or of a small network,
those that only late queries read, and all tables of a switch that has under 2,048 spills a window to spare.

Further spills are dropped, except that a distinct region can have a **reserve**:

| The region | Its reserve takes |
|---|---|
| samples | the pairs of its thin sample; for the last third, 16 times thinner than the table's thinnest |
| does not | pinned keys' pairs that evicted none from the cache |

A register counts each region's thin sample, so the agent knows when it holds all of that. It takes a unit, or half of the meter's cell on the Tofino profiles.

A reading is **whole** if none of its cell's spills was dropped or thinned
out and no counter saturated. The agent finds that out by comparing the cell's packet count with the
packets that its spills stand for. It sends spills as they are and never sends a sum of them.

## Details as built in 0.8.0

A **spill** is a record of what the pipeline could not count by name. The way to the agent is narrow, so spills are limited. A spill first tries the switch's shared **pool**, and then its region's **quota**, which nothing else can take.

The pool is a token bucket that holds a sixteenth of a window's spills. Each region has a **rank**, which rises with the spills that it has just wanted and falls with the worth that the plan gives it.
The higher the rank, the fuller the bucket must be to let a spill pass. So a flood is refused before a quiet region is. A flood that has just begun still has a low rank, so a count that has spilled steadily may go deeper into the bucket for a moment, once in a window. So may a quiet distinct count or mirror.

Further spills are dropped, except that a distinct region can have a **reserve**, which keeps a sample that is 16 times thinner or, if the region does not sample, the pairs of its pinned keys. The agent notices a loss by comparing a cell's packet count with the packets that its spills stand for.
A cell that lost none is **whole**.
