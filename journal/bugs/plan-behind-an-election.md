# A change just before its window can name healthy switches (open)

**Found by** [the fault test](../fault-test.md), in four results of three runs, each with a member of the store down.

**It shows** in the simulator, if the store has no leader for 2.4 s from the moment at which a change is acknowledged, 2.2 s before its first window. The new query's first result is degraded. Its second is exact, and an older query stays exact.

**Cause.** The relays read a plan from the store, so the switches get it only after their window has begun. They have then really not counted for the new query, which the third promise allows.

**Weighed, and not built.** A lead that outlasts such an election would put off every change by a window, and a longer election would still pass it. The planner that commits could hand its copy to its own relay, which does not help if the election comes before the commit's answer.
Only a second commit, which starts a plan once the switches have it, would close the gap. That is a new form of the plan log.

**Test.** `LatePlanTest.KnownBugAnElectionJustAfterAChangeLeavesNoSwitchMissing`.
