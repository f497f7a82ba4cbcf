# `history` answered Unix times with nothing

**Found by.** The independent model tester `reports` (`history_unix_time_empty`).

**How it showed.** A range in Unix seconds printed no result, with status 0.

**Cause.** Any number was a window, however far ahead.

**Fix.** A number that looks like Unix time and is over a year ahead as a window is refused, and so is a `from` that is over 100 windows ahead.

**Test.** `PastRoutesTest.UnixTimeIsNotTakenForAWindow`.
