# `why` and `history --key` denied the rows of `Acme, Inc.`

**Found by** an independent model tester of the newest code.

**How it showed.** With the keys `customer, site`, `why` said for certain that `customer=Acme site=Inc.` was absent, and `history --events --key` printed nothing.

**Cause.** A comma could be part of a text only in a key that gave every column.

**Fix.** A key is also read with the commas between its texts as part of them, and a reading that has a row wins.

**Test.** `WhyTest.FindsATextWithACommaThoughItLooksLikeAWholeKey`. `FindsATextWithCommasInAnyColumn` expected an error for such a partial key, and now expects its row.
