# PostgreSQL had no trace of a drained switch

**Found by.** The independent model tester `services` (`postgres_hides_drained`).

**How it showed.** A count fell from 4,000 to an exact 2,912, and no column said why.

**Cause.** The tables had no columns for `drained`, `suspects` or `seconds`.

**Fix.** The planner adds those, and a flag `drained` beside each value. They may be null, so an older planner can still write. A role that may not add them gets a failing output that says so, and catches up afterwards.

**Test.** `PostgresTest.test_older_tables_get_the_columns_that_name_a_drain`.
