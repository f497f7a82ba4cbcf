# A planner that heard no switch could publish a plan hours ahead

**Found by** a model that read the code, and later on real processes by the `t-record` tester, an independent model (`cold_planner_ahead`).

**How it showed.** In a cold start, with no switch or stream node up, a planner whose clock was an hour ahead took a change. No later change, at any planner, could start before that hour was over.

**Cause.** It checked its clock only by the switches' answers and the stream nodes' reports. A first fix added the results that reach the store, but in a cold start there are none.

**Fix.** While no results flow, it also pings the other planners. Unless the switches confirm its clock, it answers 503 if more planners are behind it than agree.
The rule is one-sided, so the slowest planner always takes changes, and so does one that is alone.

**Cost.** A ping to each other planner for such a change. Of two planners, a right one refuses while the other is behind and nothing else is up.

**Left open then.** A fast planner that heard no other node, or mostly planners that shared its error, had nothing to check by.
[One time for the cluster](../cluster-time.md) closed that, and replaced this fix: such a planner counts on from the stored time, and answers 503 unless its clock agrees with that.

**Tests.** `ColdStartTest`.
