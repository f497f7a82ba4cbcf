# A shown row's bounds could be out of reach

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** Its entry was not among the 200 widest.

**Cause.** The table was cut at 200.

**Fix.** The entries of every row on show are listed too.

**Test.** `test_a_shown_rows_bounds_are_listed_however_many_entries_there_are` in `web_test.py`.
