# A divided `top` beside its total was `exact` and wrong

**Found by.** The `answers` tester, an independent model (`divided_top_share`).

**How it showed.** The top host came twice and the total was doubled, or the stream nodes aborted.

**Cause.** The whole query was divided by the table that its `top` ranks. A part chose again from its own steps, which lack that `top`, found no leader, and so read all keys.

**Fix.** The table is chosen once, from the whole query, and given to each part. Such a part reads its other tables whole. Refusing to divide these queries would also have been right, but would have cost their exactness under a tight budget.

The property tests divided only queries with a threshold. A new trial has one to three tables and owners with several steps. Its first form gave parts an ample budget, and so met the check that an undivided run's price holds; it now stays under that budget.

**Test.** `Results.HoldTheTruthWhenOwnersMergeThePartsRows`.
