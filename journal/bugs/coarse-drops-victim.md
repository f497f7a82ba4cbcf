# A coarse query's result left out a victim over its promised bound

**Found by.** The `answers` tester, an independent model (`coarse_drops_victim`).

**How it showed.** A `throttled` result named a few small hosts, and not the flood.

**Cause.** Of the whole run and its fallback, the one with more rows was committed.

**Fix.** That one also gets the rows whose keys only the other names. Always taking the fallback would have lost most of a surge's rows. The test is of the merging, which did not exist before; the tester's script shows the whole.

**Test.** `MergeResults.AThrottledRunsSmallRowsDoNotPushOutTheFallbacksVictim`.
