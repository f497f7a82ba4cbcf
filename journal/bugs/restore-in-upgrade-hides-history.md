# A restore during an upgrade hid the history since the backup

**Found by** an independent model tester (tester31).

**How it showed.** One planner still ran 1f5320cc at a restore. In three of five runs, `history` then had blank results and no events for the windows since the backup, and exited with 0. The files were still on all three disks.

**Cause.** The first planner to see the new epoch writes `archive/lineage`. The old one left out the undone windows, and would drop them again whenever it moved the history's start.

**Fix.** New planners write a copy under another key, which old ones leave alone. If the lineage is newer than its copy, they take the missing fields from the copy. If an old planner began the epoch, they work out what the restore undid from the floor that it recorded.

**Cost.** One more small key in the store.

**Still open.** A backup that was taken before any planner was upgraded has no copy, so an old planner that is first still hides those windows. Nothing in such a store tells this restore from one that the last release made long ago, whose windows may be dated by a wrong clock.

**Tests.** `RestoredTest.APlannerOfTheLastReleaseHidesNothingThatWasUndone`, and `KnownBugNorDoesItWithABackupThatItsReleaseTook`.

An independent model tester (tester33) then showed that the history is also hidden with a later backup, if the store has deleted nothing yet. The old planner erases the lineage's earlier entries when both begin at window 0, so `MendLineage` finds nothing to mend.
This case is open too, and has no test of its own. Taking a changed epoch for the sign of a restore might cure it.
