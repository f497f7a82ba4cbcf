# A run that had waited for the budget said `deadline`

Fixed.

**Found by** the lead, with `simulate --seeds 10000`. Seed 3924: `north_1, window 6: deadline for no cause`.

**Cause.** A successor's round was granted in full at 2.08 s after the close. The answers were larger than was booked, so one request was left for a later pull.
That pull left at 3.96 s, when the budget had room, and the run ended at 4 s. Only the scheduler's refusals counted as throttling, not a wait in the puller,
so the result blamed time. Had the pull left 40 ms later, it would have said `throttled`.

**Fix.** The puller marks a request that it holds back, and a run that had one gives `throttled` as its reason. Only the reason changes:
the seed's result is as degraded as before, and is committed at the same moment.

**Cost.** None measured. A run that waited briefly for the budget and then for a slow switch now says `throttled`, as it already did after a wait in the scheduler.

**Tests.** `TightBudgetTest.ARunWhosePullsWaitedForTheBudgetIsThrottled` failed with budgets of 820 and 840. The seed is
`Simulation.ARunWhosePullWaitedForTheBudgetDoesNotBlameTheDeadline`. Not run on real processes.
