# Dead switches took the probes of a late one

**Found by** the independent model tester `brink` (`drained_switches_take_probes`).

**It showed** with 300 dead and drained switches. One that was 2 s late was probed only every 2.8 s, so results came late or named it.

**Cause.** All switches that owed an answer took turns at 32 probes in 0.3 s.

**Fix.** Silent and drained switches have a line of their own.

**Cost.** Up to twice as many probes while both lines are full.

**Test.** `TestimonyTest.DeadSwitchesTakeNoProbesFromALateOne`.
