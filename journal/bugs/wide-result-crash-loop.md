# One wide result crashed every stream node, on every restart

**Found by.** The `changes` tester, an independent model.

**How it showed.** A result of 86,000 rows with 56 kB of text each ran the nodes out of memory, and stayed owed.

**Cause.** Rows share their texts until they are rendered. Rendering and formatting copied them all before any size was checked.

**Fix.** Rendering counts the text first, and keeps only as many rows as 64 MB, the longest line that is stored, can hold. It sorts rows without copying their texts. A window that is owed still cannot be cancelled.

**Test.** `Cost.AResultHoldsNoMoreTextThanCanBeStored`.
