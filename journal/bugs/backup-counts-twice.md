# A capture beside a copy of itself counted twice

**Found by** the independent model tester `inputs` (`backup_counts_twice`).

**It showed** as `exact` 24,000 for 12,000, with only a warning.

**Cause.** Captures were compared only by their extents, which is too little to refuse them.

**Fix.** Two switches are refused if their files begin with the same records, or their samples share packets. See [the design](../capture-copies.md). `AMissingPieceIsFoundInEveryKindOfRotation` gives seven switches the same packets, so it now lists their names with `repeats = "count"`.

**Tests.** `RepeatCheckTest.SwitchesThatShareTheirPacketsAreRefused` and `ACopyOfAFileIsRefusedThoughItsPacketsHaveNoNumbers`. The tester's script exits 0, with and without `--control`.
