# `check` passed a result with wrong `keys` or `labels`

**Found by.** An independent model tester, at the start of the round.

**How it showed.** It exited with 0.

**Cause.** Neither was compared.

**Fix.** Both are compared with the query's.

**Test.** `CheckTest.CatchesWrongKeysAndLabels`.
