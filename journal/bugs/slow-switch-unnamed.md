# A slow switch degraded results that did not name it

**Found by** [a run on many hosts](../wide-on-many-hosts.md), and repeated by the independent model tester `deadlines` (`slow_switch_degrades_unnamed`).

**It showed** with one of six switches paused for 1.9 s again and again. Of 480 results, 9 to 15 were `deadline` or `throttled` and named no switch, though the budget was ample.

**Causes.** A switch's own lag lengthened the wait for it, so it was never overdue, and every round waited for it. A result named only switches that had said nothing at all.
A question that was held back for a slow link counted as one that had waited for the budget.

**Fix.** A round's patience follows the median link alone. A run that stops without having waited for the budget names the switches that have lately taken longer than that, as `switch_missing` and `partial`.
Its rows and bounds stay as they were. An exact result still has to wait for every switch, so the median delay is still 1.0 s.

**Test.** `BlameTest.AResultThatASlowSwitchLeavesUnfinishedNamesIt`. `NoSwitchIsNamedWhenAllAreAsSlow` guards the other side.

## A second time

Once [rounds went on without a slow switch](../slow-switches.md), a link was judged by its last answer, which is prompt after a pause. The same script then had 23 and 33 of 480 results that ran out of time and named no switch.

**Fix.** A link remembers the latest window in which its switch took over 0.6 s for an answer, after it had shown that window to be sealed. A `deadline` result of that window names it. A late seal alone still names nobody. In one run of the script, no result was left without a name.

**Test.** `BlameTest.SoDoesOneThatASwitchLeavesUnfinishedByPausingAgainAndAgain`.

## A third time

On b83ede75 the same script had 57, 74, 65 and 179 of 480 such results, on a busy machine. The median result took 3.1 s. The test above still passed, as its switch seals on time.

**Cause.** A switch that was stopped counts its backlog before it seals, so its first answer came at about 2.9 s. That wait was forgiven as a late seal, and less than the patience of 0.6 s was left.

**Fix.** A first answer is due at 3.1 s, and after a late one that leaves no time for the patience, the next is due in a round trip. See [the rule](../witnesses-for-blame.md). The script now has 0 of 480. Its control had 74 when the whole cluster shared one busy core, and none on five. The median result still takes over 3 s, as it waits for that switch.

**What failed.** Any answer reset what a link owed, though later pulls were still out. That hid up to 0.3 s of the last stall.

**Test.** `TestimonyTest.ASwitchThatWakesLateAndStallsAgainIsNamed`.
