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

**Test.** `Newcomers.TheyLeaveACountWithRowsSomeSlots`.

**On real processes, `twins` still fails.** In one run of ec4fd132, on cores of its own, `heavy_hitters_bytes_9` was degraded six times, and never in the twin. So the simulated twin's pass on exactness does not carry over.
