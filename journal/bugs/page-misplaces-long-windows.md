# The page misplaced the windows of a query with `every`

**Found by** the independent model tester `page`.

**How it showed.** A chosen time left out its attack, and "Earlier" did not move.

**Cause.** A long window has the number of its end, and the page took that for its start.

**Fix.** Attacks go by the time at which they began, and the links step by the result's length.

**Test.** `DoubtTest.test_a_long_querys_windows_have_their_own_length`.
