# One host had two `affected` entries, of which one excluded its count

**Found by.** The independent model tester `counting` (`host_has_two_entries`).

**How it showed.** A host with 50,000 packets had the bounds [50000, 51920] and [31, 2120].

**Cause.** The row for unnamed keys has a pattern for each prefix of the filter, and a pattern of one address is printed as that key is.

**Fix.** Such an entry is left out if the key has its own.

**Test.** `Operators.AHostHasOneEntryThoughARowForOtherKeysCoversOnlyIt`.
