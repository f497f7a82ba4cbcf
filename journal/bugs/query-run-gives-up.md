# `query run` gave up on results that were only late

**Found by** an independent model tester of the clients (`query_run_gives_up`).

**How it showed.** With the stream nodes paused for 20 s across its end, it exited with 1 after one of three results, and said that its query was removed or overdue.

**Cause.** It waited two windows for a query that had left the plan, whether it had been removed or had expired.

**Fix.** If the query may have run to its end, it waits for `--timeout` more.

**Test.** `test_query_run_waits_for_late_results`.
