# A boot with a slow clock overwrote the past

**Found by** an independent model tester (upkeep).

**How it showed.** Hosts booted 30 s behind, and a recorded flood of 40,000 packets a window became `exact` with no rows.

**Cause.** A window was recorded unless a pull had shown the clock to be wrong, and the reader preferred the denser of two records.

**Fix.** By [the one judgement](../judging-the-recording.md), a record counts only once the cluster has confirmed its clock. Planners now probe drained switches too.

**Cost.** A switch that starts and stops without ever hearing the cluster leaves no usable record.

**Test.** `JudgeTest.ABootWithASlowClockChangesNoEarlierAnswer`, `ClockVerdictsTest` and `FaultyPastTest`.
