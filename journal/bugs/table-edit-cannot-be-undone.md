# A change of a table could not be undone

**Found by** the independent model tester `use`. Another independent model tester found the repeated request.

**How it showed.** The manual's undo adds a change's `earlier_text` again. For a query with a table, that exited with 2 a few seconds after the change, and the old rows were gone. A repeated request that named a table by its hash got 400 for the same reason, in place of its first answer.

**Cause.** The compiler knew a hash only while the planner's latest plan held that table, and the janitor deleted a table with the last plan that had it.

**Fix.** Each plan's head lists the last 256 tables that were dropped. The janitor spares the latest of those, within the size of the log of changes. A request that fails to compile and names a hash reads the listed tables from the store, and is compiled again. A table that comes back is written anew, so no deletion can race with it.

I first thought of a list that the janitor keeps. But a plan that is replaced within its window leaves no head for the janitor to see, though its change is logged.

**Limit.** A table goes once 256 later ones, or 128 MiB of them, have been dropped. If that happens within ten minutes, a repeated request still gets 400.

**Tests.** `TablesTest.test_a_dropped_table_still_serves_an_undo_and_a_repeated_request` and `PlanLogTest.TheTablesThatWereDroppedLastAreKeptWithinACountAndASize`.
