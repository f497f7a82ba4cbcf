# A header that could not be read was said to lack its key

**Found by** the independent model tester `reports`.

**How it showed.** A header of 65 columns, and one in Windows-1252 under a title, were both said to have no `prefix`.

**Cause.** The reading error was given only if no row could be read with any separator.

**Fix.** If no row names the keys, the error of a row that no other separator divides comes first.

**Test.** `TableForms.AnUnreadableHeaderIsNamedAsSuch`. It failed before the fix. The tester's script now passes, with and without its trigger.
