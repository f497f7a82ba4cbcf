# A restore hid the history since its backup

**Found by** the independent model tester `use` (`restore_drops_archived_history`).

**How it showed.** After only the store's disks were lost, `history` gave blank results for an attack that all three planners had archived.

**Cause.** A design choice: an earlier epoch's segments counted only up to the restored floor, so that no window had two answers. True results gave way to empty ones.

**Fix.** The lineage records which windows restores have undone, and the segments that hold them form a second layer. Planners copy it, backups include it, and it expires like the rest. `history` and look-ups take a window's result from it, and merge the events of both layers.

The first version read only that layer for those windows. An independent model tester restored a wrong backup and then the right one, and `history` skipped the windows of a query that the wrong one lacked. A window without an undone result now has its new one.

Two simpler designs were rejected on paper. Raising the store's floor to the end of the archive deletes data on one disk's word, and stops all results if that archive was dated by a wrong clock. Letting the old segments replace the new for every reader breaks `watch`, whose positions are revisions of one store.

**Cost.** `history` and `watch --from` differ for those windows. A backup from before a `set-time --discard` knows nothing of it, so restoring one brings back the discarded results whose time has since passed.

**Tests.** `RestoredTest`. It replaces `AfterARestoreTheWindowsSinceTheBackupHaveOnlyTheirNewResults`, which required the loss, and holds watchers to the same.
