# A query with `every` and `previous` was never given more room

**Found by.** The independent model tester `language` (`long_previous_never_grows`).

**How it showed.** It kept its first 1,024 cells in an idle cluster, and all its results were degraded.

**Cause.** A result read all its periods by one layout, as older plans are deleted long before. So the planner never changed that layout.

**Fix.** From protocol level 2, a plan lists a query's former tables for as long as `previous` reads them. The switches already kept those snapshots.

**Test.** `PastTest.ALongTableGrowsThoughItsQueryUsesPrevious`.
