# Edit destroyed a draft, and Add replaced a running query, without a question

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** The text was gone.

**Cause.** Neither asked.

**Fix.** Both ask. Add does not for the query that was opened with Edit, [unless it has changed since](page-overwrites-newer-version.md).

**Test.** `test_neither_a_draft_nor_a_running_query_is_replaced_unasked` in `web_test.py`.
