# Reordering key columns cleared a query's alerts

**Found by.** An independent model tester (`reordered_keys_clear_alert`).

**How it showed.** `by a, b` became `by b, a`, and the alert ended as `cleared` in mid-flood.

**Cause.** An alert is found by its key's text, which has the columns in order.

**Fix.** The alert moves to the new text, and stores its id, which no longer follows from its key. Other ids are computed as before. At first a suspected `update` lost the stored id, which a tester found.

**Test.** `AlertRulesTest.AnAlertKeepsItsIdWhenItsKeyColumnsAreReordered`, `ASuspectedUpdateHasTheIdOfAReorderedAlert`.
