# A planner that had been cut off called a long result overdue

**Found by** an independent model tester of the newest code.

**How it showed.** After a cut of 30 s across a long window's close, one planner's `/v1/status` said that the result was overdue until the next close.

**Cause.** Once the store has compacted what a planner missed, its feed starts again at the present. Long results were read back only when the planner started.

**Fix.** They are read back whenever the feed starts again.

**Test.** `PastRoutesTest.SoHasOneThatWasCutOffAtItsClose`.
