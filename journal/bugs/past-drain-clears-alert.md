# A drain that only the past holds ends an alert as `cleared`

**Found by** an independent model tester of the fixes, as a lead.

**How it showed.** In the simulator, a switch was drained for two windows. The next long result read them through `previous`, lacked a steady key, and ended its alert as `cleared`.

**Cause.** A result names only the drains of its own window, so the alerts know of no other.

**Fix.** None has been tried. Results would have to name the drains of all the windows that they read, which plans do not keep for `earlier`. Every alert of such a query would then end as `switch_drained` for up to a day, unless the rule also knew whether a lower past can take a row away.

**Test.** `PastTest.KnownBugADrainThatOnlyPreviousReadsClearsNoAlert`.

The same drain can start a certain alert for a jump: `KnownBugADrainThatOnlyPreviousReadsStartsNoAlert`. Naming that switch in `cut_short` would stop this, but would also hide a real flood there for a whole long window, so we did not.
