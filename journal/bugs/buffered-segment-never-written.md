# A segment that a full disk refused was never written

**Who found it.** The independent model tester `disks`.

**How it showed.** A nearly full disk refused large segments, and took the next small one. The planner logged that the archive was in order, and kept the large ones only in memory, even once there was room. A later restart lost them.

**Cause.** The archiver flushes its memory only while its last write has failed, and each segment's outcome overwrote that of the one before.

**Fix.** Only a flush of all that waits ends the failure.

**Cost.** `status` names the disk until the last waiting segment is written.

**Test.** `SmallDiskTest.ARefusedSegmentIsWrittenOnceThereIsRoomThoughALaterOneFitted`.
