# Without training, edits of older queries take a running query's reservation

**Found by** an independent model tester of the fixes.

**How it showed.** After four edits, a later query had none of its 394 tuples. Its results stayed exact.

**Cause.** Our own fix for reservations that an outage forfeited. It lets a reservation grow as if no later query had come, and an edit skips the trial.

**Fix.** None yet. It came too late to test one, and the starvation that the first fix cured is worse. The tester suggests letting a reservation regain only what it once had.

**Test.** `ReservationsTest.KnownBugEditsOfOlderQueriesLeaveALaterOneItsReservation`.
