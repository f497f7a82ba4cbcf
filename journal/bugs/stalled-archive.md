# Windows were lost while no planner could archive

**Found by** the independent model tester that listed the known bugs.

**How it showed.** With every planner's disk full, results reached their cap in the store, and a minute later the oldest windows were deleted for good.

**Cause.** An archiver held on to the one segment that it could not write, and made no other. So the windows after it were only in the store.

**Fix.** A segment that the disk refuses stays in memory, up to 256 MiB. It is read, copied and backed up like any other, and written once the disk takes it. It does not count as safe, so the store keeps its windows as long as before. A planner that restarts copies such segments from the others. At 10 to 124 bytes a result, that is room for 4 to 45 hours of 500 queries.

**What I rejected.**

- Letting results take more of the quota gains a factor of two at most, as `earlier` has a quarter too. A result is much larger there than in a segment.
- Holding new results back until the archive moves loses more. Switches keep their counts for a few windows only, so those windows would have no counts and raise no alerts.
- Deleting the oldest history for the newest, as a limit in bytes would, loses confirmed data too. If another program fills the disk, it would eat the whole archive. So the archive's only limit in bytes is still its disk, less the store's reserve, and an operator decides what goes.

**What is left.** Results come for ever, and the store and the memory are finite. So if no disk takes them for long enough, something must go. Memory also goes if all planners restart together. Two cases could be put off further, and were not: a write that hangs blocks the thread that makes segments, and a segment needs its windows' alert events, so none is made while the alerts stand still. `status` warns before the loss, and afterwards it, `history`, `watch` and `lost_windows` name the gap.

**Tests.** `ArchivesTest.NothingIsLostWhileNoPlannerCanArchive`, which was expected to fail until now. `AStoreThatNeedsRoomLeavesAGapThatIsNamed` now restarts the planners to get its gap.
