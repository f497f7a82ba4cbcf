# One damaged record stopped a whole service

**Found by** a model that read the code.

**How it showed.** In unit tests, garbage under one result or one query's alerts stopped all alerts, and with them the archive and the janitor. Garbage under one cursor failed every reading of the cursors. No real fault has been seen to cause it.

**Cause.** Each reader returned the first error that it met, and then tried again from the same place.

**Fix.** The alerter, the archiver and the outputs skip the record, and `status` names it. The janitor makes a damaged cursor again from the results. Skipping would not have done there, as no commit of that query could pass. A damaged mark, or the alerter's own cursor, is named but not mended.

**Then.** Once a skipped result had left the store, `history` had a gap there and did not name it. Losses are recorded by window, for all queries, so leaving the window out of the archive would have lost the other queries' results too.

A segment now lists an empty block for each skipped record, under a name that gives its windows and its query. That needs no new format, as earlier releases find no record in it. `history` names those windows as lost, and `watch` ends there with an error, as it does while the record is in the store.

**Cost.** The archive lacks a skipped record.

**Tests.** `DamageTest`. `TheHistoryNamesAResultThatWasSkipped` was expected to fail before.
