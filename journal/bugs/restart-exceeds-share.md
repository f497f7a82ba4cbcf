# A restarted stream node took 7% more than its share (open)

**Found by** a run of 10,000 seeds of the simulator, of which only 9464 failed.

**How it showed.** Stream node 2 was down for 0.15 s at the end of a slow link's spell. In one second just after, it took 1,135 tuples, of a share of 1,059.

**Cause.** Not traced. The seed passed on b234bf1c, where only 9781 failed. The changes that [let clogged links drain](clogged-links.md) may have caused it, or only moved its timing.

**Fix.** None was tried.

**Test.** `Simulation.KnownBugANodeThatRestartsBehindASlowLinkKeepsToItsShare`.
