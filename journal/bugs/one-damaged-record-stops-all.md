# One damaged record stopped a whole service

**Found by** a model that read the code.

**How it showed.** In unit tests, garbage under one result or one query's alerts stopped all alerts, and with them the archive and the janitor. Garbage under one cursor failed every reading of the cursors. No real fault has been seen to cause it.

**Cause.** Each reader returned the first error that it met, and then tried again from the same place.

**Fix.** The alerter, the archiver and the outputs skip the record, and `status` names it. The janitor makes a damaged cursor again from the results. Skipping would not have done there, as no commit of that query could pass. A damaged mark, or the alerter's own cursor, is named but not mended.

**Cost.** The archive lacks a skipped record, and `history` does not say so.

**Tests.** `DamageTest`.

**Open.** Once the skipped result has left the store, `history` has a gap there and does not name it (`DamageTest.KnownBugTheHistoryNamesAResultThatWasSkipped`). Losses are recorded by window, for all queries, so leaving the window out of the archive would lose the other queries' results too. A mark for one result needs a new format of segment, which was not built.
