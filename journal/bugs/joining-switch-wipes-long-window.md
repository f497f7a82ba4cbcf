# A switch that joined a filter wiped the others' long counts

**Found by.** The independent model tester `record` (`joining_switch_wipes_long_window`).

**How it showed.** After the first switch of a listed site joined, a long result had a fifth of its bytes, and named three healthy switches as missing.

**Cause.** Filters on `switch` and `site` are lists of ids. A longer list made a new table, which every switch began in mid-period.

**Fix.** The planner edits the list in the table that the query has, and keeps its views' ids. A switch settles those tests for itself before it compares two tables, so it counts on. Keeping the old list until the period ends was the tester's idea, but the newcomer would count by the wrong list if that later plan came late.

**Test.** `LongMembersTest.ASwitchThatJoinsAFilterCostsTheOthersNoCounts`. It failed when we undid the fix.
