# `status` failed during the upgrade of a full cluster with zones

**Found by** an independent model tester of the fixes.

**How it showed.** Until the planners were upgraded, the new `status` exited with 1, so the manual's steps stalled.

**Cause.** [Reservations now allow for the switches' reports](reservations-ignore-reports.md), and `status` held an old planner's to that.

**Fix.** Below protocol level 2, it judges them by the old rule.

**Test.** `ZonesTest.TheSwitchesReportsCountOnlyOnceThePlannersAllowForThem`.
