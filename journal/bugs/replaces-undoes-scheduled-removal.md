# An edit with `replaces` called off another operator's scheduled removal

**Found by** an independent model tester of the clients.

**How it showed.** Both requests named version 1, and both were made.

**Cause.** A query keeps its version until it is removed.

**Fix.** No version matches a standing query that has a scheduled end.

**Test.** `ConflictTest.AnEditDoesNotCallOffAScheduledRemovalUnawares`. It failed before the fix.
