# Light results without a reservation use up a large reserved one's time

**Who found it.** An independent model tester. The last release has it too.

**How it showed.** Seven of eight stream nodes were removed, so the six newest queries lost their reservations. The oldest took 800 tuples and kept its 932, yet was `throttled` in 8 of 10 windows. The newest was exact in all.

**Cause.** From reading the scheduler: a query whose reservation is withheld is not late, and light results ask before a large reservation does. Its tuples are set aside, but with no margin of time, so the window ends first.

**Fix.** None has been tried, as there was no time to test a change of the scheduler. The tester suggests leaving it such a margin, or treating wholly withheld queries as late.

**Test.** `StreamNodeTest.KnownBugLightResultsWithoutAReservationLeaveTimeForALargeOne`.
