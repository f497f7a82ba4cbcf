# A prune told a limited token another customer's query version

**Found by** an independent model tester (`prune_tells_others_versions`).

**How it showed.** With `prune`, `replaces: {"theirs": 9}` got "theirs is at version 1, not 9".

**Cause.** [An earlier fix](add-overwrites-edit.md) let a prune name any query in `replaces`, but only the names of the request's changes were checked against the token's label.

**Fix.** The names in `replaces` get the same check.

**Test.** `ConflictTest.APruneDoesNotTellAnothersVersion`.
