# A late takeover made a result take 8 s

**Found by** the independent model tester `deadlines` (`earlier_takeover_late`, `second_takeover_late`).

**It showed** in a surge. The owner of a query with `earlier` was killed 3.9 s after a close, or the owner of a stock query at 3.5 s and its successor at 4.95 s. The result came after 8 s, without rows.

**Three causes.**

- A run that began after 5.4 s counted as late already, and got 2.6 s more.
- A successor waited a whole second for the rows of `earlier`, however little time was left.
- A successor's patience began anew whenever the cursor moved. That is meant for a backlog, but a punctual result of the window before did it too.

**Fix.** Runs and the wait for the past take their time from [one rule](../one-deadline.md), and a result is late only from two windows on. Only the commit of a late result renews a successor's patience.

**Tests.** `LateStartTest` begins a run at each moment from 4 to 5.8 s, and `TwoDeathsTest` kills the successor at each from 3.5 to 4.9 s. `LongWindowsTest.ALateSuccessorWaitsForThePastOnlyWhileThereIsTime` has `earlier`.
