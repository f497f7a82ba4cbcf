# A replay's gap cleared an alert on silence

**Found by.** An independent model tester (`gap_clears_silence_alert`).

**How it showed.** A customer was silent throughout, and its alert ended as `cleared` after a skipped stretch.

**Cause.** Skipped windows counted as absence, though a query with `rows` has rows without any packet.

**Fix.** They count for nothing in such a query.

**Test.** `AlerterTest.ASilenceThatIsSkippedClearsNoAlertOnSilence`.
