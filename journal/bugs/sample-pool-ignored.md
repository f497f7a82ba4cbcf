# Shed samples went unnoticed until slow counters came

**Found by** an independent model tester (outside), and a review of the known bugs.

**It showed** so: 24,000 to 52,000 against 150,000 packets, and alerts that such windows cleared.

**Cause.** The pool was skipped, and a window that no counters had confirmed counted as absence.

**Fix.** The pool is checked like counters. Windows that await counters end no alert, and the recording learns what those show. See [the design](../sflow-accounting.md).

**Cost.** An alert ends up to one period of the counters later.

**Test.** `AccountingTest.APoolShowsAShortfallBeforeSlowCountersDo`, `SlowCountersConfirmOrDoubtTheWindowsBeforeThem`, `GroupsTest.WindowsThatAwaitCountersEndNoAlert` and the `Routers` property tests.
