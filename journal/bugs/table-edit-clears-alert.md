# Editing a victim's row in a table cleared its alert

**Found by.** The independent model tester `use` (`table_edit_clears_alert`).

**How it showed.** After a customer's phone number was changed in mid-flood, a second alert started and the first ended as `cleared`.

**Cause.** Looked-up columns are part of the key, and any absent key counted as measured. The same held for a version that no longer covers the victim.

**Fix.** Only a version that has had a key can clear it; otherwise it ends as `query_changed`. If it is absent and a new key has the same first column, addresses and packet fields, the old alert ends at once as `regrouped`, before the new one starts. My first rule compared only packet fields, and a tester showed that another victim on the same port then ended an alert. Keeping the id under the new key was rejected, as a receiver that goes by key or by customer would never hear an end.

**Test.** `AlertRulesTest.AVictimWhoseLookedUpColumnIsEditedIsRegrouped`, `AnotherVictimOnTheSamePortRegroupsNoAlert`, `OnlyAVersionThatHasHadTheKeyClearsIt`.
