# `history --to T` left out a long window that was dated T

**Found by.** The independent model tester `use` (`history_skips_long_windows`).

**How it showed.** An hourly query had no result and no alert between 10:00 and 10:45.

**Cause.** A long window prints its start, and is stored under its end.

**Fix.** If `to` is a time, up to an hour more is read, and what had begun by then is kept. A window number still goes by a result's `window`, or else a program that reads adjacent ranges would get results twice.

**Test.** `PastRoutesTest.ALongWindowIsFoundFromAnyTimeInIt`.
