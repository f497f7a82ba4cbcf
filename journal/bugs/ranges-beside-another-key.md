# The wider range won in a table with several keys

**Found by** an independent model tester (taps).

**How it showed.** With `by net, port`, some addresses in two overlapping ranges matched the wider one, and most such tables were refused.

**Cause.** Overlaps were settled only in tables of one key.

**Fix.** They are settled among the rows whose other keys are written alike.

**Cost.** Such tables are parsed twice too.

**Test.** `TableForms.TheNarrowerRangeWinsOnlyAmongRowsWithTheSameOtherKeys`.

## Still open

Two equally wide ranges that overlap in part are refused only if they share a prefix. Otherwise the longer prefix wins (`KnownBugEquallyWideRangesThatOverlapInPartAreRefused`).
