# One doubtful window muted a query with `earlier` for its whole reach

**Found by.** The independent model testers `record` (`stop_blinds_earlier`) and `language` (`warmup_blinds_earlier`, `coarse_earlier_catches_nothing`).

**How it showed.** After a stop of 40 windows, a few `overflow` results or a coarse admission, a flood on a new host gave no row, no suspect and no alert.

**Cause.** Such a window stands for any key, so an anti join proves nothing. Only a missing switch got the second evaluation that gives suspects.

**Fix.** Any doubt in the past gets it. The past is given as bounds, which decide rows, and as its certain rows alone, which decide suspects. The stored records are unchanged.

**Test.** `PastTest.ANewcomerIsSuspectedAfterALongStop` and `ANewcomerIsSuspectedAfterAWindowWithTooManyRows`. The property test's outage trials now have `earlier` and lose a window's rows, and with room to spare every row on what is known must be a row or a suspect. `DeadSwitch.EachRowOfTheOthersIsARowOrASuspectWhileNodesFail` and the two `ANewcomerIsSuspectedAfter` tests failed when we took the known past away from the suspects.
