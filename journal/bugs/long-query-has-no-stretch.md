# A query with `every` made a stop delete history, and a restore stop all results

**Found by** the independent model tester `keeping` (`stop_expires_history`, `long_query_stalls_restore`).

**How it showed.** After a stop of ten minutes, a history that was to be kept for a minute of results had lost 17 of its 19. After the restore of an old backup, the long query caught up by about 1,000 windows in each window, and 100 changes later no query had results.

**Cause.** A stretch could only stand for consecutive windows, so a long query got one blank result for each period that it had missed. The archive counts each key's window toward the history's age. The slow backlog also held the settled mark back, and nodes list only 100 plans past that mark.

**Fix.** A stretch now has a period, in the store and in the archive, and every reader steps by it. Leaving blank results out of the history's age would have mended only the first half.

**Cost.** There is a new format of record and of archived block. It is used only once every node has protocol level 2.

**Tests.** `LongQueryStopTest.ItsMissedWindowsAreOneStretch` and `ArchivesTest.ALongQuerysStretchHasOnlyItsOwnWindowsAndAgesNoHistory`. `ItHasNoStretchWhileAnEarlierReleaseMayReadIt` shows the old behaviour on the same backlog.
