# After a discard, an edited query lacked results

**Found by** an independent model tester of the operator's tools (`discard_skips_edited_query`).

**How it showed.** A query was edited while all clocks were ahead. After `set-time --discard` it had no result for about 60 windows.

**Cause.** The plans from before the leap had been deleted, so the latest plan stood in for them. It had only the new version, which started at the present.

**Fix.** The earliest version of a query that has results from before the leap starts just after those.

**Tests.** `RewindTest.AQueryThatWasEditedInTheFutureOwesEveryWindowSinceItsLastResult`.
