# Four seconds of read errors made the planners give up sound history

**Found by** an independent model tester (disks).

**How it showed.** One `history` during the errors had all three planners, which shared a disk, rename 15 whole files to `.damaged`. The results stayed lost, and `status` was green.

**Causes.** A failed read was final. The alarm for a gap went by the age of the lost windows, so the loss of old history was never named.

**Fix.** Each listing reads the files that were set aside and have no new copy, and takes back the whole ones. Never setting a file aside for a failed read would have left a bad sector's windows claimed, and so never copied again. The alarm also lasts for one retention from when a planner sees the gaps grow.

**Tests.** `SegmentTest.OneThatWasSetAsideForAFailedReadReturnsIfItIsWhole` and `ArchivesTest.TheLossOfOldHistoryIsAnAlarmToo`.
