# Late queries keep an earlier query from growing

**Found by** the independent model tester `t-record`, on separate processes and with no fault.

**How it showed.** A cluster ran 31 queries of a first plan. Of 100 newcomers, 82 were admitted coarse and 18 refused. Then came a SYN surge of 50 times the traffic.
Alone, one of the 31 grew from 1,024 cells to 18,432, and was exact again after 7 to 15 windows (four runs). Beside the newcomers it stopped at 8,192, and was `throttled` in every window of the surge (five runs).

**Cause.** Late queries may fill all but 1/32 of the registers. The replanner checks every growth against the plan with their tables, and nothing shrinks those for an earlier query.

**Test.** `PlannerTest.KnownBugARunningQueryGrowsFarBeyondTheMarginBesideLateQueries` is expected to fail: the query gets 10,528 cells beside late queries, and 24,576 alone.
