# One failed write after a restore leaves PostgreSQL's future rows

**Found by** an independent model tester of the fixes.

**How it showed.** A restore undid clocks that were 2 h ahead, and the database restarted just then. It got none of the next eight results, and `status` exited with 0.

**Cause.** By reading, `FutureToClear` uses up its one try before the write has succeeded.

**Fix.** The deletion is tried until it succeeds or the role is denied it.

**Test.** `PostgresTest.test_the_future_is_cleared_though_the_first_try_loses_its_connection`.

## The windows of the outage

**How it showed.** That fix deleted only from the present on. On real processes, with clocks 2 h ahead, a restore and an outage of the database, 13 of the 14 exact results since the restore were missing from it.

**Fix.** The deletion now comes before the first result that was committed after the restore, and begins just after the time of that commit. Nothing earlier in the log is dated that late, so the output has yet to write every real result of those windows. It acts only while the database has a row that both clocks date in the future. So it acts once, even if a planner that has lost the lead repeats it. The same case then missed none of the 14.

I considered two other rules. Deleting from the restore's own time trusts the clock of one host, and would delete real rows when repeated. Letting a real result split a blank stretch changes every insert, and leaves the wrongly dated rows that are not blank.

**Test.** `test_an_outage_just_after_a_restore_leaves_no_row_of_the_wrong_time`.

## Still open

If the database stays down until the wrong time has come, none of its rows is in the future, and all of them stay. Revisions do not tell them from real ones, as a restore takes revisions back. `test_known_bug_nor_does_one_that_lasts_until_that_time` shows this.
