# `history --key` misses a group whose largest row has a null

**Found by** an independent model tester (tester33), in 2 of 2 runs. Its control passed.

**How it showed.** Alerts were grouped by `ip.dst/24`, and a `left lookup` gave a second address column. A search for an address in that column left out the group's alert, though `largest` listed the row.

**Cause.** By reading, `MayBeIn` takes the columns' types from the first of the largest rows alone, and that one had a null there.

**Fix.** A row with a null is no sample of the columns' types, so the group is then left out only if the key names its column. `KeyFilterTest.AGroupsAlertIsFoundByAColumnThatIsNullInItsLargestRow` failed before that.
