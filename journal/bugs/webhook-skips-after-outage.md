# One 400 after two 503s skipped an event

**Found by.** Lead 7 of the round's list, from reading; then shown by a new model tester (`webhook_skips_after_outage`).

**How it showed.** The event was never posted again.

**Cause.** One counter served the pause between tries and the three rejections.

**Fix.** Rejections have their own.

**Test.** `ServerTest.OnlyRejectionsCountTowardsSkippingAnEvent`.
