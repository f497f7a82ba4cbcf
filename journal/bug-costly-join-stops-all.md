# One costly query holds up all others

**Found by.** The `changes` tester, an independent model.

**How it showed.** A join of 470,000 rows and 30 `map` steps took 20 s a window on the event loop of each stream node in turn.

**Cause.** Admission prices only tuples and switch room. Nothing bounds steps times rows times columns, and no deadline interrupts an evaluation. The test shows the missing bound, not the delay.

**Fix.** None yet.

**Test.** `Cost.KnownBugStepsAfterAJoinMakeNoMoreCellsThanTheLargestSuchJoin`.
