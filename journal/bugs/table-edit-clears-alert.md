# Editing a victim's row in a table cleared its alert

**Found by.** The independent model tester `use` (`table_edit_clears_alert`).

**How it showed.** After a customer's phone number was changed in mid-flood, a second alert started and the first ended as `cleared`.

**Cause.** Looked-up columns are part of the key, and any absent key counted as measured. The same held for a version that no longer covers the victim.

**Fix.** Only a version that has had a key can clear it; otherwise it ends as `query_changed`. If a new key has the same packet fields, the old alert ends at once as `regrouped`, before the new one starts. Keeping the id under the new key was rejected, as a receiver that goes by key or by customer would never hear an end.

**Test.** `AlertRulesTest.AVictimWhoseLookedUpColumnIsEditedIsRegrouped`, `OnlyAVersionThatHasHadTheKeyClearsIt`.
