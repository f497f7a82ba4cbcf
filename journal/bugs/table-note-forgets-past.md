# An edit of a table's unused column made `earlier` forget its past

**Found by.** An independent model tester (`table_note_forgets_past`).

**How it showed.** After a note was typed into an empty column, 13 of 45 rows of an `exact` result were false.

**Cause.** The hash that decides whether two versions keep the same rows took in the name and type of every looked-up column.

**Fix.** It takes only the looked-up columns that a step reads, or that are kept.

**Test.** `PastTest.ThePastOutlastsEditsOfATablesUnusedColumns`. It failed when we undid the fix.
