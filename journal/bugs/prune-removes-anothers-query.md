# A limited token's `--prune` removed another team's query

**Found by.** The independent model tester `clients` (`prune_removes_anothers_query`).

**How it showed.** After a query with `every 1h` was relabelled from red to blue, red's `apply --prune` removed it.

**Cause.** Pruning took a name if any of its versions had the token's label, while a named removal needs all of them to have it.

**Fix.** Both use `IsAnothers`.

**Test.** `ConflictTest.PruningSparesAQueryThatIsAboutToBeAnothers`.
