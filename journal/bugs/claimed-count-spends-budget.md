# One switch could empty every result by claiming tuples

**Found by** the independent model tester `deployment`.

**How it showed.** An unasked report of 15 bytes claimed four billion packets, and every result was `throttled`.

**Cause.** The budget was charged with the claimed number, before the pull was looked up.

**Fix.** A report is charged at most its credit, and one that answers no open pull as a single message.

**Test.** `ClaimedTuplesTest.ASwitchCannotSpendMoreOfTheBudgetThanItWasGranted`. It failed before the fix.

**Cost.** A node's count of tuples no longer includes the records of an answer that came too late to be read.

**Left.** A switch that sends very many unasked messages still costs a tuple for each.
