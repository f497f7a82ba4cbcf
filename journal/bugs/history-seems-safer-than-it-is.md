# Three gaps or lone copies in the history went unreported

**Found by** independent model testers, by reading.

**How it showed.** In unit tests only:

1. A segment that its planner might not read counted as a copy.
2. Planners that had just started did not say for up to a minute that only one copy was left.
3. `history --to` exited with 0 though the long result that covered that time was lost.

**Cause.** A listing went by names alone. The deadline for a second copy began at the planner's start. And every loss after `--to` was dropped from the answer.

**Fix.** A listing leaves out such a file, so it is copied again. What had left the store before the start is overdue at once. The first later loss is named, unless a result that ends between `--to` and it shows that it is of no concern.

**Test.** `ArchiveDisk.ListsNoSegmentThatItMayNotRead`, `StallsTest.PlannersThatHaveJustStartedSayThatOneCopyIsLeft` and `BegunBy`.
