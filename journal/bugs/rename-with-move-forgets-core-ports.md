# A switch with a new name and address forgets its core ports

**Found by** an independent model tester of the fixes.

**How it showed.** 100 packets were an `exact` 200.

**Cause.** The check for settings under a switch's former name does not cover a rename together with a move.

**Fix.** None has been tried.

**Test.** `Seat.KnownBugASwitchWithANewNameAndAddressRefusesItsOldNamesSettings`.
