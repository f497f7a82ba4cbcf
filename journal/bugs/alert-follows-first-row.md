# An alert had the values of the first of several rows

**Found by.** An independent model tester (`alert_follows_first_row`).

**How it showed.** Two rows had one key, and the alert's exact `peak` was below one of them.

**Cause.** Later rows with the same key were skipped.

**Fix.** The alert takes the largest of each value.

**Test.** `AlertRulesTest.RowsThatShareAKeyGiveItTheLargestOfEachValue`.
