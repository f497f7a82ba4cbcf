# A table was refused for a title or a column that no query used

**Found by** the independent model tester `reports`.

**How it showed.** A title with quotes, a heading in Cyrillic, and `OOO "Primer"` in a tab-separated file each gave status 2.

**Cause.** Every line was parsed strictly, also above the header, and a column had to have a name in ASCII.

**Fix.** Reading starts at the header. A quote is text in a cell that does not begin with one. A column that no query could name is skipped.

**Test.** `TableForms.OdditiesOutsideItsColumnsDoNoHarm`. It failed before the fix. The tester's script now passes, with and without its trigger.

**Not taken.** libcsv's lenient mode for the whole file lets an unclosed quote swallow the following rows without a word.
