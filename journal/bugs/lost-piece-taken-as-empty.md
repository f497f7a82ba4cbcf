# Hours that a capture lacked were read as an empty past

**Found by.** The independent model tester `inputs` (`lost_piece_taken_as_empty`).

**How it showed.** After a missing piece of twelve hours, exact results called an old host new.

**Cause.** A replay skips the middle of a very long loss, and every skipped window counted as known to be empty.

**Fix.** The timeline lists what was lost, and both `earlier` and `previous` ask whether all of a window is known to be empty. Replaying as far as queries reach was rejected: that is up to a day of windows, and queries can be added later.

**Test.** `PastTest.TimeThatCapturesLackIsNotTakenAsEmpty` and `test_a_piece_that_is_lost_for_hours_is_no_empty_past`.
