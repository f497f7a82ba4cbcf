# One new row in a table cost a query its past

**Found by** an independent model tester of the fixes.

**How it showed.** Customers had numbers for names, and one called `0420` was added. Every customer then had no past, in `exact` results, and raised a certain alert.

**Cause.** That cell turned the column into text, and a kept column of another type began a new past.

**Fix.** The past is kept, and the stream node converts its cells to the present version's types. A number becomes its plain digits, so one that the file writes as `12000.0` is another key once the column is text, as it is in results.

**Test.** `PastTest.ThePastOutlastsARowThatTurnsAColumnOfNumbersIntoText`. It failed when we undid the fix.

**A second case.** A `left lookup` gives an unmatched row 0 in a column of numbers, and nothing in one of text, where `reduce` drops it. So after a change from text to numbers, the key 0 had no past, and raised a certain alert.

Those rows were never kept, so nothing can convert them. The plan now records up to which window the column was text. While `earlier` reaches that far, it allows for any rows with 0 there, and other keys stay exact. Putting the whole past in doubt would have made every key a suspect. The key 0 can still be suspected, as after any hole in the past.

`PastTest.UnmatchedRowsAreNotNewOnceTheirColumnHoldsNumbers` failed before this. After the reverse change the key 0 has no more rows, like a customer who was deleted from the table.

## A past without that column

An independent model tester (tester32) found, in one run, that nothing is put in doubt if `earlier` does not keep the retyped column. A query that compared the busiest customer with the past's busiest raised a certain alert in the edit's window, for 26,036 against 2,682.
`NoteFormerText` looked only at the columns of the `earlier` step. It now looks at every lookup that leads to that step. If a retyped column is not kept under its name, nothing tells which rows are missing, so the whole past is in doubt and a jump is only suspected.
The same holds until the cluster has protocol level 3, as 0.7.0 cannot read the note in the plan. `PastTest.NorDoTheyMakeAJumpInAPastWithoutThatColumn` failed before this. `ThePastOutlastsARowThatTurnsAColumnOfNumbersIntoText` needs that note, and now runs at level 3.
