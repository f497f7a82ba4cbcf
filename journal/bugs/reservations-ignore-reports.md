# The planner reserved tuples that the switches' reports take

**Who found it.** The [runs of `kestrel-1000`](../rounds.md), in which results were `throttled` within their reservations.

**Cause.** Each report of a switch is a tuple. The nodes took those off what they could give their runs, while the planner reserved up to 70% of the budget however many switches there were.

**Fix.** Both use `plan/intake.h`. By arithmetic, the limit is now 68% for Kestrel, and 61% for `kestrel-1000`. Reserved runs [also ask first](throttled-within-reservation.md).

**Test.** `AtManySwitches` fills a node to the limit. At 70%, it failed with 400 switches on a share of 3,125.
`kestrel-1000` itself was not run again. A simulated cluster with its ratio of switches to share, 8 nodes and 250 queries did not show the bug even before the fix.

## Left open

Without training, only queries that join others are [put on trial](../../docs/internals/planner.md#the-budget). A first request's queries all stay whole, and are throttled if they want too much.
Putting them on trial too cured the test, and passed the planner's tests and 100 seeds of the simulator. It was not kept, for two reasons that come from reading the code.
A trial cannot tell a flood from ordinary usage, so a cluster or a replay that begins in an attack would make late the very queries that name its victims. And a first plan is made before its level is known, so older nodes might get a trial that they cannot read.
The test is `ReservationsTest.KnownBugUnpricedFirstQueriesStayWholeOnlyAsFarAsTheirUsageFits`.
