# One query stayed on screen under another's URL

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** In a store outage, with its Remove button.

**Cause.** The view changed only once the new query had loaded.

**Fix.** It is cleared when the URL changes.

**Test.** `test_another_query_is_never_shown_under_this_ones_address` in `web_test.py`.
