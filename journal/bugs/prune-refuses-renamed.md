# On full switches, `--prune` refused the new queries and removed the old

**Found by.** A model that read the code. The `clients` tester reproduced it (`prune_refuses_renamed`).

**How it showed.** 10 queries were refused, 44 were removed, and nothing ran.

**Cause.** Pruned queries were removed after the additions were judged.

**Fix.** They are removed first. The verdicts keep their order.

**Test.** `RevisionTest.PruningMakesRoomForTheRequestsOwnQueries`.
