# A join past its limits never answers

**Found by.** The `answers` tester, an independent model.

**How it showed.** With 400 prefixes on 20 switches, every result was `refining` and had no rows.

**Cause.** Past its limit on comparisons or on pairs, a join gives one row for anything. That row has no doubts, so no switch is asked. The test reaches the limit on pairs, which is quicker.

**Fix.** Rows that are not points are found through an index (`OverlapIndex`), so the join no longer compares each with each.
An evaluation that runs out of work keeps the doubts of its leaves, so the run still asks, and its reason is `overflow`.

**Wrong guess.** That this was enough. With 200 switches and 4,096 prefixes results were exact, but each window took 10 s, for 819,000 rows of unnamed keys in each leaf.
Now the origins of a leaf share 16,384 such rows, and neighbouring prefixes are merged to fit. 14 windows then took 9.5 s, start-up included.

**Cost.** Past that many, an `affected` entry for unnamed keys has a wider prefix than the query's own.

**Test.** `Cost.AJoinOfUnknownKeysDoesNotCompareEachPrefixWithEach`, `Cost.AJoinPastItsLimitsLeavesSomethingToAskAbout`, `OverlapIndex.*`, `ViewMap.*`.
