# A link that failed in a flood ended the flood's alert

**Found by.** An independent model tester (`pulled_cable_ends_alert`).

**How it showed.** The alert ended as `no_longer_seen`, though its only switch was missing.

**Cause.** The outage began in a window that still had the row, and only outages that began later kept an alert open.

**Fix.** So does a switch that has been losing packets since after the alert's first window. One that already did in that window still does not, or a lossy switch would keep every alert open.

**Test.** `AlertRulesTest.ALinkThatFailsWhileTheKeyIsStillARowEndsNoAlert`. The fault test's checker agreed with the new rules on 20,000 random sequences of results.
