# A join past its limits never answers

**Found by.** The `answers` tester, an independent model.

**How it showed.** With 400 prefixes on 20 switches, every result was `refining` and had no rows.

**Cause.** Past its limit on comparisons or on pairs, a join gives one row for anything. That row has no doubts, so no switch is asked. The test reaches the limit on pairs, which is quicker.

**Fix.** None yet.

**Test.** `Cost.KnownBugAJoinPastItsLimitsLeavesSomethingToAskAbout`.
