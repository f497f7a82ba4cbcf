# A restore left a running attack with no open alert

**Found by** an independent model tester.

**How it showed.** A backup from a victim's first attack was restored during its second. The webhook got the second alert's `end`, and no `start`, while the flood went on.

**Cause.** The restored store still had the first alert open, and carried it on, though receivers had seen it end. The second was ended as one that the store had forgotten.

**Fix.** If the planners' copy has a later alert for the same key and labels, it takes the restored one's place. The restored one ends again. I first left that out, and another tester found that its last event was then an `update`. If the labels differ, both end, each under its own labels, and a new one starts. At first I dropped the restored one with no `end`, which a third tester found. A query can owe only one end for a key, so the second now waits until the first is sent.

**Test.** `RestoredTest.ASecondAttackOnAVictimKeepsItsAlertThoughTheBackupHasTheFirstOnes` and `AfterAnEditOfLabelsBothAlertsEndUnderTheirOwnAndANewOneStarts`.
