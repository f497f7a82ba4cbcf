# A switch's restart ended an alert of a query with `earlier`

**Found by** an independent model tester (`doubtful_past_ends_alert`).

**How it showed.** Once the switch was back, the alert of a running flood ended as `no_longer_seen`.

**Cause.** Suspects rest on the certain rows of the past, so a key whose past is in doubt drops out of them. Alerts took that for absence at the switches that report.

**Fix.** That end needs a switch that is missing now, and none that only the past lacks.

**Test.** `AlertRulesTest.APastInDoubtEndsNoAlert`.
