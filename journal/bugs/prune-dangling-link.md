# `--prune` removed the queries behind a broken link

**Found by.** A model that read the code. The `clients` tester reproduced it (`prune_dangling_link`).

**How it showed.** A linked folder was unmounted, and `query apply --prune` removed its queries. Files named `.NPQ` were skipped too.

**Cause.** A broken link passed for a file of another kind.

**Fix.** It is an error that names the link. The extension's case is ignored.

**Test.** `ReadSources.PassesOverNoQueriesInSilence`.
