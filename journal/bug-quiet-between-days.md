# A quiet link was degraded between two days' pieces

**Found by** the tester `r-inputs`, in the fix for missing pieces.

**It showed** as degraded windows between the last packet of `a-20231111.pcap` and the first of `a-20231112.pcap`.

**Cause.** Dates were not read, so any unusual pause between dated pieces was taken for a missing one.

**Fix.** No name fits between one day and the next. Hours are not treated so: when summer time ends, one hour's file overwrites another's.

**Test.** `CapturesTest.NoPieceIsMissingBetweenOneDayAndTheNext`.
