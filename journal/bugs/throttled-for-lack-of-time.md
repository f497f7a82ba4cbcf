# A result that only ran out of time said `throttled`

**Found by** reading the code, and then seen in the logs of [clogged links](clogged-links.md), where most results were `throttled` in a calm cluster. The planner then raised their reservations.

**Cause.** A run blamed the deadline only if it was waiting for the answer to a question that it had sent. Between two rounds, or with a question that waited for a slow link, it blamed the budget.

**Fix.** A run that never waited for the budget blames the deadline if its time is up, and its unsent questions would fit in the budget. One that shares its reads still says `throttled` between rounds, as it may have waited for a part that lacked tuples.

**Tests.** `WorkQueueTest.ARunThatIsTooSlowForItsNextRoundDoesNotBlameTheBudget` failed on a first fix, which excused only questions that waited for a slow link. `CongestionTest.CloggedLinksDrainAndStayClear` checks the reasons too.

**A second case.** One short wait for the budget marked a run for good, whatever held it up afterwards. [The blame now goes by time](../first-second.md#what-throttled-means).

**Left open.** A query that cannot be divided is throttled by its node's share while other nodes are idle (`BlameTest.KnownBugNoResultIsThrottledWhileMostOfTheBudgetIsIdle`). Lending shares would break the promise that no node takes in more than its own, so it was not tried.
