# A query with narrow cells and no pins never counted a steady flood

**Found by** an independent model tester (`core`).

**How it showed.** A coarse query had "0 pinned keys". Its victim's count stayed at 65,535 in all 23 windows of a flood of 140,000, and under a looked-up limit of 100,000 it was never a row.

**Cause.** Narrow cells rest on pins, but a coarse or late query's pins could be cut to none while its table stayed narrow.

**Fix.** A tap whose cells may be narrow keeps two pins, however its room is cut, and without the lever `pins` no cell is narrow. Giving such a table full widths was the other choice, but a deeper cut would then make a table larger, and the search for a cut that fits relies on the opposite.
The looked-up limit is covered by [the other fix](narrow-cell-hides-flood.md). The cost is two pins in each region of such a tap.

**Test.** `CellWidths.ACoarseQueryWithNarrowCellsHasPins`.
