# A restore left a running attack with no open alert

**Found by** an independent model tester.

**How it showed.** A backup from a victim's first attack was restored during its second. The webhook got the second alert's `end`, and no `start`, while the flood went on.

**Cause.** The restored store still had the first alert open, and carried it on, though receivers had seen it end. The second was ended as one that the store had forgotten.

**Fix.** If the planners' copy has a later alert for the same key and labels, it takes the restored one's place. I did not end the earlier one again, as a receiver that goes by keys would then unblock the victim. So a webhook that was down from the first `end` until the restore never gets that `end`.

**Test.** `RestoredTest.ASecondAttackOnAVictimKeepsItsAlertThoughTheBackupHasTheFirstOnes`.
