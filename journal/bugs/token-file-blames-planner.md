# A token file with two lines was reported as a dead planner

**Found by** the independent model tester `reports`.

**How it showed.** With a file in UTF-16, or with a comment, commands said that no planner could answer.

**Cause.** The whole file went into an HTTP header.

**Fix.** A token must be one word of printable ASCII, after any byte order mark of UTF-8. The error names the file.

**Test.** `CredentialsTest.ATokenFileHoldsOneWord`. It failed before the fix. The tester's script now passes, with and without its trigger.
