# One failed write after a restore leaves PostgreSQL's future rows (open)

**Found by** an independent model tester of the fixes.

**How it showed.** A restore undid clocks that were 2 h ahead, and the database restarted just then. It got none of the next eight results, and `status` exited with 0.

**Cause.** By reading, `FutureToClear` uses up its one try before the write has succeeded.

**Fix.** None was tried yet.

**Test.** None yet.
