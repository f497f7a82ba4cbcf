# A failed export cleared the alerts of a flood

**Found by** the independent model tester `reports`.

**How it showed.** A table with only its header was added without a word. Every result was then `exact` and empty.

**Cause.** A table may have no rows, and only `query check` printed warnings.

**Fix.** A query is refused if an empty table leaves it unable to give a row. An empty `allow` table stays valid, and stored queries still compile. `add`, `apply` and `run` now print the warnings too.

**Test.** `TableForms.ATableWithNoRowsMayNotSilenceAQuery`. It failed before the fix. The tester's script now passes, with and without its trigger.

**Also changed.** The property tests draw empty tables, and so failed to compile their queries. They now compile them as stored ones, which keeps every trial as it was.
