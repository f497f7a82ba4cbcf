# An alert for an absent value silenced the one for unseen keys

**Found by** an independent model tester of the fixes.

**How it showed.** A surge on hosts of no customer had the alert `{"customer": null}`. Six attacks on customers beside it raised nothing.

**Cause.** [Our fix](attack-beside-a-surge.md) read an entry that leaves a column open as the key whose value is absent.

**Fix.** Only an entry with every key column can have an alert of its own.

**Test.** `UnseenTest.AnAlertForAnAbsentValueIsNoneForAllValues`.
