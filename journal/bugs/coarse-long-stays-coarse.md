# A coarse query with `every` never became whole

**Found by.** The independent model tester `language` (`coarse_long_stays_coarse`).

**How it showed.** Alone in the cluster, it still had no rows where the truth had over a thousand.

**Cause.** The replanner skipped long queries when it refined coarse ones, as their tables cannot change in mid-period.

**Fix.** It now checks the room for new tables, gives the query its finer form, and marks it as outgrown. The tables are then renewed with its next period.

That passed the tester's script, but not the simulated test. A rehearsal renewed the tables for one window, the plan was then due from the next and was dropped, and the replanner never looked again. Rehearsals now renew nothing, and a dropped plan is sought anew.

**Test.** `PastTest.ACoarseLongQueryBecomesWholeWhenRoomIsFreed`.
