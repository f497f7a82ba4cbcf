# Without training, every newcomer stayed whole

**Who found it.** The independent model tester `stress`.

**How it showed.** Forty counts that needed far more than the budget were admitted at 32 tuples each. An older query was then throttled in 19 of 30 calm windows.

**Cause.** An empty sample prices every query at the minimum, and no verdict was ever revisited. The older query's own reservation also grew by only half of what was free at a time.

**Fix.** Such a newcomer is on trial until it has run for four windows, and becomes late if its usage does not fit. A reservation may take all that is free at once. To admit every unpriced query as late was rejected, as each `query add` on an idle cluster would then say `coarse`. So was judging all queries all the time, as an attack would make its own query coarse.

**Test.** `ReservationsTest.UnpricedNewcomersStayWholeOnlyAsFarAsTheirUsageFits` and `UnpricedNewcomersThatAreNeverServedAreLateUntilTheyAre`.
