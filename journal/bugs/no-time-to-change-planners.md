# A result that took 4 s was late at a client that changed planners

**Found by** one `make test` of 1f5320cc, in which `crowded` failed as `late`.

**It showed** after a switch had been killed. The leading planner was paused 3.64 s after a close, and three results were committed at 4.02 s. A client moved to that planner, waited 2 s, and had them at 6.13 s.

**Cause.** Runs lasted until 4 s. That allowed 1.75 s for leaving a planner that has lost the store, but not 2 s and a new connection for one that is silent.

**Fix.** [The deadline](../one-deadline.md) is 3.5 s, and a peer's findings are taken at once from then on.

**Test.** `TimingTest.ARunThatWaitsForASwitchLeavesAClientTimeToChangePlanners` now asks for 2.4 s.
