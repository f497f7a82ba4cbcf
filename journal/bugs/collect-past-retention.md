# `collect --windows` past the retention recorded nothing

**Found by.** Lead 21 of the round's list; then shown by a new model tester of the operator's tools (`collect_past_retention`).

**How it showed.** It failed after a minute, or exited with 0 and an empty file.

**Cause.** It read from the oldest result kept, even if that came after its last window.

**Fix.** It ends at once, and names the retention.

**Test.** `status_test.StatusTest.test_collect_says_that_its_windows_are_past_the_retention`.
