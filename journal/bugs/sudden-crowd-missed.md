# `suddenly_popular` missed half of all instant crowds

**Found by** the independent model tester `use`.

**How it showed.** Of ten crowds that began at different moments of a window, five never got a row.

**Cause.** A crowd's partial first window had too few sources for a row, and enough to count as already popular in the next.

**Fix.** A host is a row when it is newly over 4n, and had at most n in one of the two windows before. [Stored queries](downloads-hide-slow-connections.md) keep the old text.

**Test.** `StockTest.AnInstantCrowdIsNamedOnceWhereverInAWindowItBegins`. It failed before the fix.

**Not taken.** Comparing only with the window before last names a crowd twice.

**Cost.** It reads three windows in place of two, and a new query's first result comes a window later. On six windows of `small-calm` with n = 100, it took 841 tuples a second against 589.
