# A node that had missed a plan let the switches drop a window that `previous` needed

**Found by** the simulator's [seed 4637](three-seeds-of-ten-thousand.md).

**It showed** as the first result of a new query with `previous`, which named all five switches though none had failed.

**Cause.** Nodes tell the switches the oldest window that is still needed: the settled mark, less the longest look back of any query. A node that woke from a pause had read the new mark, but not yet the plan with that query.
This was read from the code and the seed's story, and the fix alone makes the seed pass. The first guess had been the plans that replaced each other in those windows.

**Fix.** A node counts from the mark only as far as the store has confirmed its plans.

**Test.** `Simulation.ANodeThatMissedAPlanReleasesNoWindowThatPreviousReads`.
