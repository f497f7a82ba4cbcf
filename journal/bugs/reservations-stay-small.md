# Reservations that shrank with the stream nodes did not grow back

**Found by** an independent model tester, from reading. It was reproduced in a unit test, and not on separate processes.

**How it showed.** Two of four stream nodes left and came back, and the queries kept 2,100 of their 3,668 reserved tuples.

**Cause.** A removal scales reservations down, and nothing scaled them up. A replan grows them only within a quarter of the budget, and a first plan's may have had 70%.

**Fix.** When nodes join, a reservation that is below its query's expected tuples grows by the same factor as the budget, up to those. So the reserved share of the budget never rises.

**What failed.** Pricing each query anew gave 5% more than they had ever had. The first set-ups of the test had fallbacks, which do not grow back.

**Cost.** Newcomers get less of the added nodes' budget, if running queries lacked some.

**What is left.** A join that is scheduled gives nothing back, as its budget is not there yet, and fallbacks do not grow. Both still wait for a replan, which grows reservations only within a quarter of the budget.
`JoinTest.KnownBugReservationsGrowBackAfterAScheduledJoin` (2,100 of 3,668 tuples) and `JoinTest.KnownBugReservationsOfFallbacksGrowBackWithTheStreamNodes` (493 of 629) are expected to fail. We made no attempt on either.

**Test.** `JoinTest.ReservationsThatShrankWithTheStreamNodesGrowBackWithThem`.

## Since then

By [the admission rule](../admission-rule.md), tuples are only withheld while nodes are away, and each plan works that out anew. Both tests that were expected to fail now pass, without `KnownBug` in their names.
