# In a cold start, one slow clock held back the only right one

**Found by** the tester `r-clocks`, an independent model (`slow_peer_stops` and `slow_planner`). The fixes that [hold back a fast clock](unwitnessed-clock.md) caused both.

**It shows** while no switch answers, and only two nodes of a role are up, one of them slow.

- The right stream node commits nothing, so no `switch_missing` result tells of the outage. The results come once a switch answers, and none is lost.
- The right planner answers 503. The slow one takes the change, and starts it in a window that has passed but has no result yet. If it cannot reach the store, nobody takes changes.

**Cause.** Two clocks that disagree look the same whichever is wrong, and the rule then believes the slower.

**Why the fixes stayed.** Letting a node's own vote break the tie would bring back the older bugs for two nodes, and those were worse: windows were spent before they came, and changes were put off for good.
A third witness could break it, such as the other role's clocks or the date of the latest plan.

**Fix.** [One time for the cluster](../cluster-time.md). The third witness is the time that planners store, and peers have no vote.

**Tests.** `Recovery.OneSlowClockOfTwoStopsNoResultsInAColdStart` and `ColdStartTest.ARightPlannerTakesChangesBesideOneSlowOne`.
