# With a switch missing, a divided query lost rows that it had found

**Found by.** A run for [suspected alerts](../suspected-alerts.md), in which a plain threshold had more suspects than rows: 6 and 0 in one window.

**Cause.** With a switch missing, a part sends two lists of rows, and its owner grants exactly their size. Each list was then cut to half of
the grant. The list with bounds is the longer, so its last rows were merged into one, certain rows among them. The result stayed true, but named fewer keys.

**Fix.** A list may also use what the other leaves.

**Test.** `Parts.FindingsThatFitAreNotAbridgedThoughASwitchIsMissing`.
