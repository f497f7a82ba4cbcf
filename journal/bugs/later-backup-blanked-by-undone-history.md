# Going back to a later backup blanked its history

**Found by** an independent model tester.

**How it showed.** An operator restored an old backup, and then went back to a later one. `history` gave degraded results for windows whose exact ones were in that backup.

**Cause.** An earlier fix lets the files of a lineage that the store does not know stand for what was first delivered. Here those files were the first restore's, which says that all switches were missing.

**Fix.** A new lineage records which windows its backup had, by reading the cursors as of the epoch's revision. An unknown lineage began after that backup, so its files do not count for them, unless a planner had already claimed them as undone. I first exempted all that was undone before, and another tester blanked those with a third restore.

**Test.** `RestoredTest.GoingBackToALaterBackupGivesItsOwnResults`.
