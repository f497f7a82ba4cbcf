# A default route let networks pass as hosts again

**Found by** an independent model tester of the fixes.

**How it showed.** A table of `Subnet,Mask` with the row `0.0.0.0` was accepted. The tester also found that a quoted title of two lines could be taken for the header.

**Cause.** In our own fixes, one row with no length cleared the column, and the search for the header went on inside a quoted cell.

**Fix.** Such rows are passed over, and the search resumes after a row's last line.

**Test.** `TableForms.NetworksAreNotTakenForHosts` and `NoHeaderLiesInsideAQuotedTitle`. Both failed before the fix.

**Left.** A few hosts whose limits happen to look like their lengths are refused. A quoted `000` after a number was too, until the check asked for a bare `,000` in the file.
