# An old window was shown under a newer version's labels

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** After a query was replaced.

**Cause.** The labels came from the running query.

**Fix.** They come from the result.

**Test.** `test_an_old_window_is_not_shown_with_a_newer_source` in `web_test.py`.
