# After a restore, a moved switch's old process vouched for one window

**Found by** repeating the tests on a busy machine.

**How it showed.** `test_a_move_outlasts_a_restore_though_the_old_process_still_runs` failed in one run of three, with an `exact` result that had the old host's count.

**Cause.** The old process judged each window by the latest plan that it had installed. It ends within half a second of hearing of the restore. If a window closed in that time, the restored plan said that it had never moved. The cause was read from the code, as the failed run's logs were deleted with its folder.

**Fix.** It remembers the move until a plan gives it a term that begins after it.

**Test.** `RunningSwitchTest.AfterAMoveItVouchesForNothingUntilItIsMovedBack`, which failed before the fix.
