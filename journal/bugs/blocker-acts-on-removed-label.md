# The blocker acted on a label that had been removed

**Found by** an independent model tester (`blocker_acts_on_removed_label`).

**How it showed.** It announced rules for a query that no longer had `block`.

**Cause.** An edit of labels gave no event, so receivers heard of it up to five minutes later.

**Fix.** An alert gets an `update` at its first sighting under new labels.

**Test.** `AlertRulesTest.NewLabelsAreAnnouncedWithTheNextSighting`.
