# An edit of many joins left them without an answer for two windows

**Found by** an independent model tester.

**How it showed.** 500 `syn_flood` queries ran on one stream node, in a cluster on two cores. After a change of their threshold, 219 of the next 1,000 results were `deadline`, and the slowest took 5.1 s.

**Cause.** A new join may be costly, so its steps are tried on another thread. One step went there for each look at all the node's runs, so the time grew with the square of their number.

**Fix.** Up to 64 such trials go together, if their queries began in the same window. The batch stops at the first that proves costly, and the rest wait again, so the oldest still goes first. All 1,000 results were then exact, within 0.4 s.

**Not built.** A new version could inherit its predecessor's effort. That would not help new queries, and an edit can make a join costly.

**Cost.** A cheap trial can wait for one costly step of a query that began with it.

**Test.** `WorkQueueTest.ManyCheapJoinsAreExactFromTheirFirstWindow`.
