# Stream nodes that are added and not started make results late (open)

**Found by** the `t-operator` tester, a model.

**How it showed.** Eight nodes were added to four, and started 30 s later. Up to 48 of 480 results were late, by up to 16 s. None was lost.

**Cause.** A node is in every query's line from the window in which it is added. Only the first three in line take over in time.

**Why it is open.** It was found late in the round. A node should join the line once it has answered.

**Test.** `StandbyTest.KnownBugResultsAreOnTimeThoughMostMembersNeverRan`, expected to fail.
