# Only the raw result said that a switch was drained

**Found by.** The independent model tester `use` (`drain_goes_unmentioned`).

**How it showed.** With a flood at a drained switch, its alert was `cleared`, `query why` said a certain `absent`, `inspect` counted exactly 0, and `status` said nothing.

**Cause.** Each of those ignored the result's `drained`.

**Fix.** Alerts end as `switch_drained` if the drain came after they began. Events, `why`, `inspect`, `status`, printed results and the page's alerts and graphs name the switch. A drain from before the alert does not stop `cleared`, or one broken switch in 200 would stop it for good.

**Test.** `AlertRulesTest.ADrainSinceAnAlertBeganKeepsItFromClearing`, `ResultTextTest.AResultAndAnEventNameTheirDrainedSwitches`, `InspectionReportTest.CountsWithoutADrainedSwitchAreLowerBounds`, `drain_policy_test.py`.
