# `history --key` showed an attack as over after an edit of the key

**Found by** an independent model tester (tester25).

**How it showed.** After an edit from `by ip.dst` to `by customer`, `history --key VICTIM` showed each later result as `exact` with no rows.

**Cause.** A text column takes anything, so the address was read as the name of a customer.

**Fix.** An address does not fit a result whose rows have none in their keys, and a field's name does not fit one that lacks that column. Such results are shown whole. `query why` still reads the address as a text, and prints that reading.

**Test.** `KeyFilterTest.AResultWithOnlyATextInPlaceOfTheKeysColumnStaysWhole`.
