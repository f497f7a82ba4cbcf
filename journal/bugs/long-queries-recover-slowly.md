# Long queries held their room, and recovered slowly

**Found by** their own design, whose [journal](../long-windows.md) listed these as left to do.

## A long table's loan was never taken back

**How it showed.** Beside 20 younger long queries, an older query that grew got 106,496 cells. Beside 20 short ones it got 327,680.

**Cause.** A long table cannot change in mid-period, and only its own query's growth had it laid out anew.

**Fix.** When an older query grows, the planner marks as few younger long queries as it takes, and they give back their loans at the end of their period. Our first try did that only for the older query's guarantee, which already fitted, and so changed nothing. The second also cut the long queries' own guarantees. A newcomer still cannot take such a loan, as it needs its room at once.

**Test.** `LongTablesTest.AnOlderQueryTakesBackWhatLongTablesWereLentWhenTheirPeriodEnds`. It failed when we undid the fix.

## Pins came a period late

**How it showed.** A crowded long query was degraded in two of its windows, where a short one is in one.

**Cause.** A result's pins arrive after the next period has begun, and previews left long tables out.

**Fix.** The preview of a period's last window includes them. The limit on register reads already allowed for that.

**Test.** `PastTest.AKeyThatIsHeavyInOneLongWindowIsPinnedInTheNext`. It failed when we undid the fix.

## Still open: a successor must read the whole past

Kept rows count as tuples, so a node cannot take in an hour's past in one window without breaking the budget. Its results are degraded meanwhile, and have suspects. Storing only each window's changes would help for steady keys, but not for rows with counts. A standby that reads along would double the cost in every window. Neither was tried.

**Test.** `PastTest.KnownBugASuccessorIsExactAtOnceThoughThePastIsMoreThanItsShare`.
