# A drain that only the past holds ends an alert as `cleared`

**Found by** an independent model tester of the fixes, as a lead.

**How it showed.** In the simulator, a switch was drained for two windows. The next long result read them through `previous`, lacked a steady key, and ended its alert as `cleared`. The same drain started a certain alert for a jump, when the switch counted again.

**Cause.** A result names only the drains of its own window, so the alerts know of no other.

**Fix.** A result names the drains of its past in `drained_earlier`. For `previous` they come from the plan. For `earlier` they are stored with each window's kept rows, from protocol level 2 on, as plans forget them. An alert that was open when such a drain came into reach ends as `switch_drained`.

If the switch counts again, and a lower past can make a row, the result also names it in `back_from_drain`. Its rows then start suspected alerts, and not certain ones.

**What we rejected.** Naming the switch in `cut_short` would hide a real flood there for a whole long window. Counting every drained window of `earlier` would leave `suddenly_popular` with only suspected alerts for five minutes after the shortest drain. A set of keys or a maximum needs only one window with the switch, so there a drain counts only if it covers them all.

**Cost.** A real attack is only suspected for as long: one of the query's windows with `previous`, and up to the whole reach if the query sums what `earlier` gives. A restart of the switch does the same. With `suspected = false` a row must still raise an alert, so the jump is certain there.

**Tests.** `PastTest.ADrainThatOnlyPreviousReadsClearsNoAlert` and `ADrainThatOnlyPreviousReadsStartsNoCertainAlert` failed before the fix. `AJumpAtAnotherSwitchIsCertainAsADrainEnds` and `EarlierKnowsItsDrainsAfterAFailover` show its limits. The fault test's checker of alerts has the new rule, in both directions.
