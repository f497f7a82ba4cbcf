# A PostgreSQL that took no rows was reported after a minute

**Found by.** The independent model tester `services` (`hung_postgres_unreported`).

**How it showed.** With a table locked, `status` named no problem for 61 s.

**Cause.** A failure was noted only when a try returned.

**Fix.** A write that has taken 5 s is shown as a failure until it ends.

**Test.** `PostgresTest.test_a_database_that_takes_no_rows_is_soon_reported`.
