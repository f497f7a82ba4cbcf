# Two columns that traded places in a table cost a query its past

**Found by** an independent model tester of the fixes.

**How it showed.** After the edit, a customer that had been seen seconds before was a newcomer in an `exact` result.

**Cause.** Kept rows are stored without their columns' names, in the order of the table's file. A version with another order could not read them, and so began anew.

**Fix.** A past keeps the order in which it began. The plan gives that order to a version that has another, and the stream node converts the rows. Sorting all queries' columns by name would have been simpler, but would misread what the last release stored.

**Test.** `PastTest.ThePastOutlastsAnyOrderOfItsTablesColumns`. Its shorter form was expected to fail before.
