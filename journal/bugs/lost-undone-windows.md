# The loss of results that a restore had undone went unreported

**Found by** an independent model tester.

**How it showed.** After every copy of such a file was lost, `history` gave the restored store's degraded results in their place, and `status` was content.

**Cause.** Only the planners' claims said which undone windows had been archived, and a claim goes with its file.

**Fix.** The lineage records each undone window that a planner has claimed, but for those that the backup had itself. One that nobody claims any more counts in `lost_windows`, is in the `lost` of `history`, and is named by `status` for one retention. Files that were lost before the restore leave no trace, so their windows only have the degraded results.

**Test.** `RestoredTest.TheLossOfWhatWasUndoneIsCounted`, which was expected to fail until now.
