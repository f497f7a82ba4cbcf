# A `watch` skipped results across a restore, and said that nothing was lost

**Found by.** The `operator` tester, an independent model (`watch_across_restore`).

**How it showed.** It resumed by revision in a store whose revisions had gone back and caught up again.

**Cause.** An event's id did not say which store it was from.

**Fix.** An id ends in a hash of the store's epoch and the cluster's first window. Another one gets 400. Ids of 0.5.0 have no suffix and are still taken, so a `watch` runs through the upgrade. An id with a line break, which `after=` echoed into the stream, is refused too.

**Test.** `ServerTest.AStreamDoesNotResumeAcrossARestore`, `SubscriptionTest.RefusesAPositionThatItDidNotGive`.
