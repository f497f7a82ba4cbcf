# A backup replaced the last copy of some history

**Found by** an independent model tester of the operator's tools (`backup_drops_history`).

**How it showed.** One bit flipped in a lone planner's archive. The next `backup` succeeded without that segment, and replaced the file that had it.

**Cause.** The backup left out whatever no planner claimed, without a word.

**Fix.** It says that history is lost, and fails if the file that it would replace has any of it. Failing after every loss would have left the store without backups for 90 days.

**Tests.** `test_a_backup_never_replaces_the_last_copy_of_some_history` in `tests/history_test.py`.
