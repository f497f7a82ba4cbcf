# One new row in a table cost a query its past

**Found by** an independent model tester of the fixes.

**How it showed.** Customers had numbers for names, and one called `0420` was added. Every customer then had no past, in `exact` results, and raised a certain alert.

**Cause.** That cell turned the column into text, and a kept column of another type began a new past.

**Fix.** The past is kept, and the stream node converts its cells to the present version's types. A number becomes its plain digits, so one that the file writes as `12000.0` is another key once the column is text, as it is in results.

**Test.** `PastTest.ThePastOutlastsARowThatTurnsAColumnOfNumbersIntoText`. It failed when we undid the fix.

**Still open.** A `left lookup` gives an unmatched row 0 in a column of numbers, and nothing in one of text, where `reduce` drops it. So after a change from text to numbers, the key 0 has no past: `KnownBugUnmatchedRowsAreNotNewOnceTheirColumnHoldsNumbers`. Putting the whole past in doubt would make every other key a suspect, and doubt about one key was not tried.
