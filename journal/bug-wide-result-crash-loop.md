# One wide result crashed every stream node, on every restart

**Found by.** The `changes` tester, an independent model.

**How it showed.** A result of 86,000 rows with 56 kB of text each ran the nodes out of memory, and stayed owed.

**Cause.** Rows share their texts until they are rendered. Rendering and formatting copied them all before any size was checked.

**Fix.** None yet.

**Test.** `Cost.KnownBugAResultHoldsNoMoreTextThanCanBeStored`.
