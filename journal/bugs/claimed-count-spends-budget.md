# One switch could empty every result by claiming tuples

**Found by** the independent model tester `deployment`.

**How it showed.** An unasked report of 15 bytes claimed four billion packets, and every result was `throttled`.

**Cause.** The budget was charged with the claimed number, before the pull was looked up.

**Fix.** A report is charged at most its credit, and one that answers no open pull as a single message.

**Test.** `ClaimedTuplesTest.ASwitchCannotSpendMoreOfTheBudgetThanItWasGranted`. It failed before the fix.

**Wrong at first.** The node's statistics were capped too, so the fault test's check of the budget could not have seen a switch that sends too much. A model tester found that by reading. They count all tuples again.

**Left.** A switch that sends very many unasked messages still costs a tuple for each.
