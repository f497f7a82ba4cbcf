# The page kept figures of removed queries

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** It said "4 of 4" switches while one was down, and kept the last load and share of exact results.

**Cause.** All three come from results, and none came.

**Fix.** They count only running queries, and the switches are unknown while none runs.

**Test.** `test_a_removed_query_leaves_no_figures` in `web_test.py`.
