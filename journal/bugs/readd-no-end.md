# A query that was removed and soon added again got no `query_removed`

**Found by.** The `clients` tester, an independent model (`readd_no_end`).

**How it showed.** Its alerts fired through the gap, and the new query inherited them.

**Cause.** The alerter looked at the latest plan once a second, and forgot a removal that it had not acted on.

**Fix.** By the rule in [end-overwritten.md](end-overwritten.md). The events now follow from the results alone, also if no planner ran during the gap.

**Test.** `AlerterTest.AQueryThatComesBackBeginsNewAlertsEvenIfNoPlannerSawItGo`.
