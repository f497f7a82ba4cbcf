# A result that was too large to store came late

**Found by.** The `answers` tester, an independent model.

**How it showed.** A query for 20,000 payloads a window was up to 17 s late.

**Cause.** The whole result was formatted and compressed for each cut, even for cuts that removed nothing.

**Fix.** The first rows are tried alone, from the smallest cut up, and cuts that remove nothing are skipped. The cut that is chosen is the same. A result that fits, with over 1 MB of text, is formatted up to 2.3 times over.

**Test.** `CutToFit.RowsThatCannotFitAreNotFormattedForEachCut`.
