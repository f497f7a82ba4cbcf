# A slow switch degraded results that did not name it

**Found by** [a run on many hosts](../wide-on-many-hosts.md), and repeated by the independent model tester `deadlines` (`slow_switch_degrades_unnamed`).

**It showed** with one of six switches paused for 1.9 s again and again. Of 480 results, 9 to 15 were `deadline` or `throttled` and named no switch, though the budget was ample.

**Causes.** A switch's own lag lengthened the wait for it, so it was never overdue, and every round waited for it. A result named only switches that had said nothing at all.
A question that was held back for a slow link counted as one that had waited for the budget.

**Fix.** A round's patience follows the median link alone. A run that stops without having waited for the budget names the switches that have lately taken longer than that, as `switch_missing` and `partial`.
Its rows and bounds stay as they were. An exact result still has to wait for every switch, so the median delay is still 1.0 s.

**Test.** `BlameTest.AResultThatASlowSwitchLeavesUnfinishedNamesIt`. `NoSwitchIsNamedWhenAllAreAsSlow` guards the other side.

## Open again

Since [rounds go on without a slow switch](../slow-switches.md), a link is judged by its last answer, which is prompt after a pause. In one run of the same script on a busy machine, 33 of 480 results ran out of time or tuples and named no switch.
On a quieter machine, 23 did, all with `deadline`. A switch whose every answer is slow is still named. The cause is inferred, and the run was not traced.

Some of those results may not name it, as it answered within 3 s of the close. The others could: a result that runs out of time should also name each switch whose question is overdue, which `Questions::Unheard` lists.
