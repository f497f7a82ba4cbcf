# Windows were lost while no planner could archive

**Found by** the independent model tester that listed the known bugs.

**How it showed.** With every planner's disk full, results reached their cap in the store, and a minute later the oldest windows were deleted for good.

**Cause.** An archiver held on to the one segment that it could not write, and made no other. So the windows after it were only in the store.

**Fix.** A segment that the disk refuses stays in memory, up to 256 MiB. It is read, copied and backed up like any other, and written once the disk takes it. It does not count as safe, so the store keeps its windows as long as before. A planner that restarts copies such segments from the others. At 10 to 124 bytes a result, that is room for 4 to 45 hours of 500 queries.

**What I rejected.**

- Letting results take more of the quota gains a factor of two at most, as `earlier` has a quarter too. A result is much larger there than in a segment.
- Holding new results back until the archive moves loses more. Switches keep their counts for a few windows only, so those windows would have no counts and raise no alerts.
- Deleting the oldest history for the newest, as a limit in bytes would, loses confirmed data too. If another program fills the disk, it would eat the whole archive. So the archive's only limit in bytes is still its disk, less the store's reserve, and an operator decides what goes.

**Two more ways to the loss,** both shown on virtual time and since fixed:

- A write that hung blocked the thread that made segments. They are now made on another. A disk that does not answer in 20 s counts as failing until it does, so its segments go to memory. Its files are still claimed, and none is deleted for room.
- A segment needs its windows' alert events, so none was made while the alerts stood still. The janitor now first makes the alerts skip the windows that are to go, and then gives the archive a minute to take them.

**What cannot be fixed.** Results come for ever, and the store, the disks and the memory are finite. So if no disk takes them for long enough, old or new results must go, whatever limit in bytes is set. Memory also goes if all planners restart together. `status` warns before the loss, and afterwards it, `history`, `watch` and `lost_windows` name the gap.

**Tests.** `ArchivesTest.NothingIsLostWhileNoPlannerCanArchive`, which was expected to fail until now. `AStoreThatNeedsRoomLeavesAGapThatIsNamed` now restarts the planners to get its gap, and pins that limit. `StallsTest` has the two later cases, and `ArchiveDisk` the limit in bytes.
