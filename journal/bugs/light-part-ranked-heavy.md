# A light result waited behind a heavy one after a failover

**Found by** the simulator, at seed 3622, after other fixes had moved that seed's run.

**How it showed.** A stream node paused in a surge. A light distinct count was exact, but took 3.2 s, where the checker allows 3.

**Cause.** Parts that share their reads rank by what they have had so far, and those of a distinct count by eight times that. So a part of a result of 424 tuples
ranked behind a result of 1,280, whose parts had moved to its node, and got no grant for 2 s.

**Fix.** A part of a result that was light and exact in the last window ranks by its price, shared or not.

**Test.** `Simulation.SeedsWhoseFailoverIsHardOnLightResultsKeepEveryPromise`, which now has that seed.
