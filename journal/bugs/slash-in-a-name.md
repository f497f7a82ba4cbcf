# `query show x/result` aborted

**Found by.** An independent model tester, at the start of the round.

**How it showed.** The command got a result where it expected a query.

**Cause.** The server decoded `%2F` before it split the path.

**Fix.** A segment with a slash in it is not found.

**Test.** `ServerTest.SaysWhyAndWhatIsPastTheRetention`.
