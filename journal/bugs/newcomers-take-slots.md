# Newcomers took the running queries' slots

**Partly fixed.** `python3 -m faults twins` can still fail.

**Who found it.** The [checks of three releases](../promise-check.md).

**How it showed.** Beside greedy newcomers, `heavy_hitters_bytes_9` was degraded in 9 of a surge's 12 windows, and `many_source_ddos_7` named under half of its rows.

**Is the test wrong?** No. `twins_bench` runs one twin on the simulator, with the test's traffic and newcomers. With the surge moved to window 16, three seeds each way failed in all 9 pairs, on those two queries among others.
No pair of runs without newcomers failed. With the surge at 22, as in the test, 2 of 6 such pairs did, on `many_source_ddos_39`. So the comparison of rows is noisy, but the loss is real.

**Cause.** Slots lived in whatever registers and units were left. Newcomers' tables took those, and growth in the surge took the rest. The few slots that remained went to the tables with most readers, late ones included.

**Fix.**

- The first eight tables whose queries usually have rows keep a tenth of the slots that they want, and the host rows. No newcomer and no growth may take that room, and those tables are seated first.
- The other tables get slots by the age of their oldest readers.
- A late query leaves every table some slots, and all of them if it adds a table.

In two seeds, `heavy_hitters_bytes_9` is now degraded once and twice, where three times are allowed.

**What is left.** Five of six pairs still fail, each on the rows of a flooded distinct count. The 20 or so newcomers that are admitted whole take 4,500 tuples a window within their reservations,
and nearly all of that loss falls on `many_source_ddos_7` or `_39`. In the surge's first window the SYN queries also take about half as much again, and `suddenly_popular_19` has rows only then. We did not find why they do.

**What did not help.** Ending late runs a second before the next close, keeping their parts on their owners, and leaving them out of the nodes' loads.
Guarding slots against newcomers alone was not enough, as growth then took them. Nor was keeping the room while other tables were seated first.

**Cost.** The test's cluster admits about 90 greedy queries, where it took 130 to 150.

**On real processes, `twins` still fails.** In one run of ec4fd132, on cores of its own, `heavy_hitters_bytes_9` was degraded six times, and never in the twin. So the simulated twin's pass on exactness does not carry over.

## The next attempt

One real run with no newcomers in either twin passed, and one with them failed three checks. So the test stays. `twins_bench` now prints each query's room in each window, which showed what the newcomers took, in seed 1:

| | alone | beside newcomers |
|---|---|---|
| the slots of `heavy_hitters_bytes_9` before the surge, and late in it | 3,933 and 663 | 660 and none |
| the slots of `syn_flood_11`'s two tables | 2,364 and 1,818 | 399 and none |
| host rows and prefix rows | all | none |
| the cache of `many_source_ddos_7`, grown in the surge | 26,480 | 10,488 |
| the pool of spills | 707,000 | 617,000 |
| the first queries' tuples in a window of the surge | about 147,000 | about 135,000 |

**Causes.** The check for host rows only seated their lookups. The newcomers' own growth could take as much as the oldest queries'. Tables that a surge gave rows could push others out of the first eight.
Late runs also filled the last second before each close, and held grants for their findings, so a surge's first window began with less.

**Fix.** The eight tables keep half their slots against all but the oldest queries' growth, and a fifth against that. They are now the oldest queries' largest, and include counts of much traffic. The host rows must really get seats, and come before slots.
Late runs leave two thirds of that last second, and get no grants in advance.

In nine simulated pairs, no check of exactness now fails. Seven still fail on rows: `suddenly_popular_19` names 9 to 15 of about 23, all in the surge's first window, and `many_source_ddos_7` once named 462 of 1,012.
All six pairs without newcomers pass. **On real processes, all four runs failed,** on a machine with about three runnable processes to a core. The first failed one check: `many_source_ddos_7` named 355 of 715 rows.
Two that shared their cores with other fault tests failed three and four. In the last, that query named 282 of 622, and two SYN queries were degraded 6 and 4 times. The reference's check was left out of all.

**What is left.** Whole newcomers rightly take their 4,500 reserved tuples, and the few queries at the margin bear all of that. They also hold registers that older queries would have grown into.
Placement is a heuristic, so at its edge a plan can fall below the half, to 30% in one seed, and the next check asks only for what that plan has. Prefix rows and the pool have no guarantee.

**What did not help.** Keeping late runs on their owners, or out of the nodes' loads. With no late runs at all, one seed of three still failed.
Leaving the older queries every slot was not tried, as a first plan leaves no other room, so nearly every new table would be refused. A fix needs a first plan that leaves more, which costs exactness from the start.

**Cost.** Late queries get about a fifth fewer tuples in calm traffic. Kestrel's 500 in 50 requests give 436 whole, 60 coarse and 4 refused, where they gave 426, 73 and 1. The 66 changes of both storms are still whole.

**Tests.** `Newcomers.TheyLeaveACountWithRowsAThirdOfItsSlotsAndTheHostRows`, `ScheduledNode.LateResultsLeaveMostOfTheShareFreeAtEachClose` and `Newcomers.KnownBugTheyLeaveACountWithRowsAllItsSlots`.

## The third attempt

**One cause is fixed.** When a surge's growth left too few units for all the guaranteed tables, those with most readers got slots first. `heavy_hitters_bytes_9` then got none, and was degraded four times in seed 2.
The table that has most slots now loses them last (`Newcomers.TheTableWithMostSlotsIsTheLastToLoseThem`). In 12 simulated runs beside newcomers since, ten of them with the trials below, no check of exactness failed.
Smaller tables now lose their slots sooner. One real run had `carpet_bombing_8` throttled in eight windows, against four before. The simulated runs showed no such loss.

**The check of rows still fails.** These are the rows named in `twins_bench`, in seeds 1 and 2. Every line but the first has that fix.

| | `many_source_ddos_7` | `many_source_ddos_39` | `suddenly_popular_19` | pairs that pass |
|---|---|---|---|---|
| alone, before the fix | 687, 1,014 | 407, 206 | 24, 24 | |
| alone | 695, 1,005 | 412, 204 | 24, 24 | |
| alone, with 5% less budget | 519, 766 | 312, 168 | 24, 18 | 2 of 2 |
| beside newcomers | 392, 471 | 211, 229 | 4, 10 | 0 of 2 |
| and late runs stay on their owners, and leave all of the last second | 385, 571 | 284, 97 | 12, 14 | 1 of 2 |

In the surge, both twins take in about 93,000 tuples a window. Late newcomers get next to none, and the 17 whole ones take their reserved 4,600.
That 5% comes out of the two flooded distinct counts that are served last, which must list their keys before they name any. So it costs them a quarter of their rows, as the smaller budget shows.
That explains about half of the loss. The rest was not traced. One guess is that light newcomers also enlarge the room that is kept for the next window.

**What did not help.** None of these was kept.

- Late runs that leave all of the last second before a close failed in three seeds of three. If they also stay on their owners, two of three failed. The third seed was compared with the first one's twin.
- Newcomers that must leave every table half of its slots, or all of them, still failed in one seed of two. Only 50 to 65 were then admitted, against 81 to 83.

The test is noisy, but it is not wrong, so it is unchanged. On real processes it failed before the fix, with 88 of 201 rows of `many_source_ddos_39`, and after it, with 189 of 624 of `many_source_ddos_7`.
Those runs had five shared cores, and left out the reference's check.
A second run after the fix, at a load of 50 on 32 cores, failed four checks, and 212 fewer of its results were exact.

## Since admission lets queries yield

One simulated pair, with 200 greedy queries offered, failed one check: `suddenly_popular_19` named 9 of its 22 rows, all in the surge's first window. Six results were exact only alone, and three only beside the newcomers. All queries together named 99% of the twin's rows.
That query took **more** tuples beside the newcomers, 7,126 against 4,788, so the stream nodes do not starve it. Its spare room was cut twice as far, and its draw on the pool of spills was a sixth smaller. The next attempt should begin with the switches' room.

On real processes it ran twice, on four cores with three and then five runnable processes to each, where it needs eight of its own. Both runs failed, also with late results and named switches, so they say little about starving.
The first showed [a bug in the prices of CPU time](../cpu-prices.md#figures), and four queries named under half of their rows. In the second, one did: `many_source_ddos_87`, with 16 of 35.

## One pass

With [the rule for naming a switch](../naming-a-switch.md), one run on real processes passed, on seed 1 with six runnable processes to a core and 1% of the queries checked. All queries together named 35,355 rows, against the twin's 35,475.
Nothing was changed for it, and the test is noisy, so the bug stays open.
