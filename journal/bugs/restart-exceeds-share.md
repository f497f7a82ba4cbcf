# A restarted stream node took 7% more than its share

**Found by** a run of 10,000 seeds of the simulator, of which only 9464 failed.

**How it showed.** Stream node 2 was down for 0.15 s at the end of a slow link's spell. In one second just after, it took 1,135 tuples, of a share of 1,059.

**Cause.** A new process grants nothing for 1.3 s, as answers to the old one may still come. One of 166 tuples came after 1.1 s.
Since [the fix for forged counts](claimed-count-spends-budget.md), a report that answers no open pull was charged as one tuple. So the node granted its whole share 0.2 s later.

**Fix.** While the old process's grants can still be used, such reports are charged in full, up to one share in all. A faulty switch can thus cost a node one second of its share, once, as it starts.

**Wrong guess.** The changes that [let clogged links drain](clogged-links.md) only moved the seed's timing.

**Tests.** `ClaimedTuplesTest.AnAnswerToTheProcessBeforeARestartCountsInFull` and `Simulation.ANodeThatRestartsBehindASlowLinkKeepsToItsShare`. It was never seen on real processes.
