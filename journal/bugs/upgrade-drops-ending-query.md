# An upgrade dropped a query that was about to end

**Found by** a model tester, by reading.

**How it showed.** On full switches, a query with a scheduled removal or replacement gave no results from the upgrade on, for up to 100 windows, and nothing said so.
One that had just been removed lost the windows that it was still owed.

**Cause.** A rebuild plans the standing queries as a first plan, which takes all the room. It then admits the others as newcomers, and left out those that were refused.

**Fix.** If that refuses a query that is still owed a result, all queries of that plan are planned together as a first plan. That is taken only if all fit,
so a query that ends never displaces a standing one. Otherwise the planner logs an error for each that ends early.

**Cost.** Such an upgrade makes one more first plan for each stored plan concerned.

**Tests.** `EndingQueryTest`.
