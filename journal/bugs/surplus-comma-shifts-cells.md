# A limit of `10,000` in a table was read as 10

**Found by** the independent model tester `reports`.

**How it showed.** In a row whose last cell was empty, the limit became 10 and the note `000`. So 50 SYNs were an `exact` row.

**Cause.** Empty cells at the end of a row were dropped before the cells were counted.

**Fix.** A row with more cells than the header is refused. So is `000` after a number and a comma, for a row that also leaves out its last cell. A file that ends in the middle of its last row is refused too.

**Test.** `TableForms.ASurplusSeparatorShiftsNoCell`. It failed before the fix. The tester's script now passes, with and without its trigger.

**Not taken.** The tester proposed to allow surplus cells if all rows have them. But a table in which every limit has a comma looks just like that.

**Cost.** A file whose rows end in a separator that its header lacks is now refused.

**What cannot be seen.** `acme,10,500` under a header of three columns is also a right row.
