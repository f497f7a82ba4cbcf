# A certain alert had no update while a switch was missing

**Found by.** The independent model tester `clients` (`certain_alert_goes_quiet`).

**How it showed.** A flood grew twentyfold and lasted six minutes, without an event.

**Cause.** While a certain alert's key was only a suspect, the tests for doubling and for the reminder were skipped.

**Fix.** Both now apply to the suspect's values, and give an `update` that says `suspected`. The fault test's checker forbade those, and now demands them.

**Test.** `AlertRulesTest.ACertainAlertIsUpdatedWhileItsKeyIsOnlySuspected`.
