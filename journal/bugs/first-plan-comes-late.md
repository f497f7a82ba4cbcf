# On a very busy machine, the first plan can reach the switches too late

**Found by** `faults run zones`, which failed once as `needlessly_degraded` with a load of eight a core.

The first plan was published 915 ms before its window. It took 860 to 910 ms to reach the switches, where 30 to 130 ms is usual in `short`. Three switches missed the window's first packets, and its results named them, as they should.

**Open.** The first window is chosen by a fixed lead, and the planner does not wait for the switches to have the plan. A longer lead would slow every start.
