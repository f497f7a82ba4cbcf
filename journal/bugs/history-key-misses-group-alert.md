# `history --events --key` hid a victim's grouped alert

**Found by** an independent model tester (tester25).

**How it showed.** It printed nothing for an alert that was grouped by customer, though its `largest` named the victim.

**Cause.** The filter compared only the alert's own key.

**Fix.** A group's alert is kept unless its key rules the victim out, or its events list all their rows and none is the victim's. The alert without a key is kept if its `unseen` may cover the victim.

**Test.** `KeyFilterTest.AGroupsAlertIsFoundByItsRows`, and the two tests after it. [A later fix](history-key-trusts-largest.md) replaced this rule and the first two tests.
