# `query run -e` rejected a body that starts with `rows(...)`

**Found by.** The `clients` tester, an independent model (`run_rows`).

**How it showed.** It also rejected a template call beside a comment.

**Cause.** Regular expressions told the three forms apart.

**Fix.** The query language's own tokens do.

**Test.** `ExpressionTest.EveryFormCompilesUnderTheNewName`.
