# A result that was too large to store came late

**Found by.** The `answers` tester, an independent model.

**How it showed.** A query for 20,000 payloads a window was up to 17 s late.

**Cause.** The whole result was formatted and compressed for each cut, even for cuts that removed nothing.

**Fix.** None yet.

**Test.** `CutToFit.KnownBugRowsThatCannotFitAreNotFormattedForEachCut`.
