# After `strategy` was edited from a baseline to the default, every new query was refused

**Found by** the tester `t-operator`, an independent model (`strategy_edit_refuses`).

**It showed** as `refused: table 7: a table with zoom levels must have one region`, for a plain count.

**Cause.** The running queries keep the baseline's zoomed taps. The default strategy then merged those of one shape into one table, which no switch can run, so every new layout failed.

**Fix.** A zoomed tap is never shared. With `fixed-refinement` in place of `sonata`, the script exits 1 before and 0 after.

**The script as it is still exits 1.** The count is now refused because `register_bits_per_stage` is used up. `sonata` spends nearly all registers on its first queries, and the default strategy
admits no newcomer into the margin that it keeps for running ones. That is the rule for any full cluster, and the message is true.

The tester `r-upgrade`, which did not write the fix, judged that refusal right. The count was admitted in 4 of its 7 runs, as Sonata's plan varies, and removing one query made room both times that it tried.

**Test.** `Sharing.QueriesAreAdmittedBesideThoseThatABaselineHasZoomed`, which failed first.
