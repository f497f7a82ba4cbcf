# A filter with two tables held up every other change

**Found by** the independent model tester `stress`.

**How it showed.** A planner priced it for 50 s, and then again while it had the turn.

**Cause.** Two lists of prefixes were intersected pair by pair.

**Fix.** Both sorted lists are walked once. Lists of ranges had the same mistake, and now share that walk.

**Test.** `Intersection.TakesOneStepForEachItemOfTwoTables` counts the comparisons. The property tests cover the answers.
