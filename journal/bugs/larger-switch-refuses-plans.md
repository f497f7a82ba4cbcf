# A switch with larger stages refused the planners' programs

**Who found it.** The independent model tester `disks`.

**How it showed.** A switch with four times the `register_bits_per_stage` logged that a table lacked seats, and was missing from every result.

**Cause.** An array that is larger than a stage is cut into parts, each with a seat. The switch cut it by its own limit, and demanded as many seats as it had parts.

**Fix.** Larger stages never give more parts, so the number of seats tells the cut. The switch finds it by bisection, and holds those parts to its own limits. No format changes, so this works with the plans of earlier releases.

**Cost.** About 23 more listings of a table's arrays when a program is checked, and only where the counts differ.

**Still open.** A switch with a larger `cell_bits` packs the fields differently, and can refuse a program in the same way. The packing would have to be in the program.

**Tests.** `CheckTest.ASwitchWithLargerStagesRunsArraysThatWereCutForSmallerOnes`, and `KnownBugASwitchWithWiderCellsRunsAProgramForNarrowerOnes`.
