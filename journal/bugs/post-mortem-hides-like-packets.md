# A post-mortem hid a flood of like packets

**Found by** an independent model tester (samples).

**How it showed.** With two sampling rates at one router, `inspect --from` gave a flood of 40% a share of 8%.

**Cause.** A list's rows are the packets that are certain, so a group of like packets was divided by the most copies that one sample can have.

**Fix.** A thinned list also has an estimate with one row for each sample, and the inspection reads that.

**Cost.** Such a result is about twice as large.

**Test.** `AgentTest.AThinnedListHasARowForEachSampleThoughARouterHasTwoRates`.
