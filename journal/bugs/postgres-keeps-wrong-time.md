# A leap of the clocks left a gap in PostgreSQL, or kept live results out

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `set-time --discard`, the database lacked the windows from the leap to the repair. If a restore undid the leap instead, it took no live result for two hours, and `status` said nothing.

**Cause.** The leap is one row that stands for all its windows. A discard deleted all of it. A restore left it, and a window that has a row takes no other.

**Fix.** A discard cuts that row. After a restore, the output does the same from three windows ahead on. I did not let it go by the planner's clock alone, as one that boots in 1970 would then empty the database. It waits for a live result, and spares all that is not in the future by the database's clock too. So the first few live windows keep their blank row.

**Test.** `PostgresTest.test_a_restore_clears_only_what_is_dated_in_the_future`, and new assertions in `DiscardTest`.
