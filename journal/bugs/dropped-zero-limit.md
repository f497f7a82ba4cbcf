# A limit of 0 muted the suspects of a query that grouped by the limit and dropped it

**Found by.** A developer, by reading the first fix for limits of 0.

**How it showed.** While a switch was missing, no customer's attack raised a suspected alert.

**Cause.** A suspect is judged by the columns that its row still has. The dropped limit could then be any in the table, and so 0.

**Fix.** A dropped column that was looked up is narrowed to the table's rows that agree with the suspect, by the table's key or by its other columns.

**Test.** `PastTest.ALimitOfZeroMutesOnlyItsOwnKeysThoughItIsGroupedByAndDropped`. It failed when we undid the fix.
