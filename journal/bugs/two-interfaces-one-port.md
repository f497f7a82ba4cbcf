# `--interface core:1,edge` gave both the same port

**Found by** an independent model tester of the clients.

**How it showed.** With port 1 as a core port, the edge's packets vanished from `exact` results.

**Cause.** An interface without a number gets its place in the list, and nothing compared that with the numbers given.

**Fix.** Such a clash is refused.

**Test.** A case of `LiveTest.test_starts_nothing_for_bad_interfaces`. It failed before the fix.
