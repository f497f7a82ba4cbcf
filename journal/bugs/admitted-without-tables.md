# A query could be acknowledged without its tables

**Who found it.** A review of the code.

**How it showed.** It was never seen. The search for [another bug](refused-plan-published.md) did not trigger it in 10,700 first requests.

**Cause.** Admission ignored the failure of its last layout, and kept the old program with the new queries. That layout is not always of the same forms that passed the check for room, and placement is a heuristic.

**Fix.** If the layout fails, the last of the chosen queries wait again, one at a time, and are then late or refused. `CheckRunnable` also demands a view for every leaf before a plan is published.

**Test.** `PlannerTest.APlanWithoutAQuerysTableCannotRun` covers the check. No test reaches the retry.
