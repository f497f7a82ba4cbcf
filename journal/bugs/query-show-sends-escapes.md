# `query show` sent a query's escape sequences to the terminal

**Found by** the independent model tester `limits`.

**How it showed.** A comment could hide a line of the query from its reader.

**Cause.** The text was printed as it was.

**Fix.** On a terminal, control characters other than newline and tab are escaped. A file still gets the true text.

**Test.** `TokensTest.test_a_querys_text_does_not_drive_the_terminal`. It failed before the fix.
