# `collect --windows N` exited with 0 and a fraction of the results

**Found by** an independent model tester of the clients (`collect_cut_short`).

**How it showed.** A `collect` that was paused across its last window, or started later, wrote 47 to 500 of 2,000 results, if any query had been changed since.

**Cause.** Once the last window's plan was deleted, it waited only for the queries whose cursors had not passed that window: usually none.

**Fix.** It waits until it has read the log up to the latest commit, or past its last window. It also says so if its first windows are past the retention.

**Test.** `test_a_late_collect_gets_every_result_though_their_plan_is_gone` got 164 of 1,000 before. Its first form changed the query too early, and did not show the bug.
