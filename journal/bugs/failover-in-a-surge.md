# A failover in a surge degraded queries that should not feel it

**Found by** the simulator (seeds 2604, 7251 and 8067), and by `faults run short`, which failed as `starved` about once in 27 runs.

**How it showed.** A stream node died or was cut off at a surge's peak, and results of light queries, or of queries that the surge misses, were
`throttled`. Twelve more short runs all passed, but one lost two of the 53 results that it judges, and three would have failed it. Both ended
at 2.62 s, in the window in which a node was cut off.

| cause | change |
|---|---|
| A run that was taken over began 1.2 s late or more, and still had to end by 2.85 s. So it had about half of the tuples. | A run that follows a failure gets its usual 2.85 s, up to 4 s after the close, if it can then be exact. |
| A request that a grant had cut short waited 0.6 s unless its run was known to be steady, which a successor never knows. | The requests of a small run do not wait. |
| A part with a wrong, high price got no tuples at all beside a steady heavy one, so it could not show that it was light (7251). | A run that seems too dear gets its first round right after the light ones. |
| With the first two in place, a short run still lost two light results at 2.87 s, with no stream node down. | A light run that can be exact also gets until 4 s. |

The second change was the guess for 2604, and by itself mended none of the seeds. With the first, 2604 and 8067 passed, and over 2,000 seeds the heavy results that a
failure degrades fell from 279 to 221 of 1,480. Other changes landed in between, and may have shifted those seeds too.

Of 10,000 seeds, none now fails in a failover. Fifteen short runs with the first two changes passed, and two of them lost one and two results.
One passed with all four. So few runs cannot show that a failure of 1 in 27 is gone.

**Cost.** 63 of those 1,480 results are now committed after 3 s; before, none was. In `small-surge` without a fault, the last two changes took the exact
results from 2,274 to 2,263 of 2,392, in one run each, with p99 delivery still at 2.92 s.

**Tests.** `StandbyTest.AResultThatIsTakenOverGetsAsLongAsItHadWithItsOwner`, `Schedule.ARunThatSeemsTooDearAsksOnceBeforeAHeavyOneTakesAll`,
`ScheduledNode.LightResultsThatCrowdOneWindowGetMoreTime` and
`Simulation.SeedsWhoseFailoverIsHardOnLightResultsKeepEveryPromise`.
