# A moved switch's old process could miss a restore

**How it showed.** In `test_a_move_outlasts_a_restore_though_the_old_process_still_runs`, the old process exited with 0 where it must give 2. That happened twice in whole runs of the suite, and in one of the first three runs alone.

**Cause.** A switch looks at the latest plan twice a second. After the restore, the new host had its name back within 0.1 to 0.4 s, so the old process might never see the restored plan as the latest.
It took the next for an ordinary move, and answered until that began. The stream nodes did not count it, as they remember moves too.

**Fix.** Only a restore lengthens a term that has ended. So the old process also ends with its error if its term now reaches past the move that it noted.

**The first form still failed in 2 runs of 20.** It gave the error once and then took the new move as known. Two timers look at the plan, and one of them drops errors.
Now the process keeps its error, and only the file takes the new move, so that the next process stays as any removed one does. It then passed 40 runs of 40.

**Found on the way.** A plan can replace one that has not begun. A move that was taken back so looked like a restore, and ended the process that was to stay.
A process now compares the store's epoch with the one in which it saw the move. One that is restarted in between still cannot tell.

**Tests.** `SeatMemoryTest.TheOldProcessEndsThoughTheNewOneHasAlreadyReturned` and the next two.
