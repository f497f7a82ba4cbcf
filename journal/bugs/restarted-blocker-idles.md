# A restarted blocker left a running attack alone for five minutes

**Found by** the independent model tester `services`.

**How it showed.** There was no rule for 292 s.

**Cause.** The manual's pipeline began at the present, and a steady attack has an event only every five minutes.

**Fix.** It has `--from oldest`, as the tutorial had. An old alert can give no rule now, as [that needs a present row](pulse-blocks-good-port.md).

**Test.** The tutorial's test starts the blocker after its alert. `test_the_manuals_blocker_hears_of_an_alert_that_is_already_open` runs the manual's own line.

**Not taken.** If the blocker fetched the open alerts itself, it would never hear the ends of those that its `watch` leaves out.
