# A suspected alert ended when its attack's switch died

**Found by.** An independent model tester (`suspected_ends_with_its_switch`).

**How it showed.** It ended as `no_longer_suspected`, where a certain alert stays open.

**Cause.** For a suspected alert, all doubt counted as absence.

**Fix.** Doubt keeps it open while an outage lasts that began in its end hold.

**Test.** `AlertRulesTest.ASuspectThatMayHaveGoneWithASwitchKeepsItsAlert`.
