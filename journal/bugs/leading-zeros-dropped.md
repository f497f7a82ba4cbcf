# Two accounts in a table became one

**Found by** the independent model tester `reports`.

**How it showed.** `0420` and `00420` were both the number 420, so their bytes were added up.

**Cause.** Whatever `SimpleAtoi` takes was a number.

**Fix.** A cell with a leading zero or `+` makes its column text. The existing note explains that if the column is then used as a number.

**Test.** `TableForms.DigitsThatNoNumberIsWrittenAsStayText`. It failed before the fix. The tester's script now passes, with and without its trigger.
