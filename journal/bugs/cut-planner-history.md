# A planner that was cut off showed stored results as missing

**Found by** the tester `t-clients`, an independent model (`cut_planner_history`).

**It showed** after one planner could not reach etcd for 45 s. Its timeline, and so the page, lacked those 45 windows for good. No stream of results lacked any.

**Cause.** Once the store has compacted its history, a planner's feed begins again at the present. Earlier results were [read only once](history-gaps.md), after the start.

**Fix.** The feed counts such gaps, and the history is read again after each. The planner's counters of results still leave those out, as they do after a restart.

**Test.** `ServerTest.APlannerThatWasCutOffShowsTheResultsThatItMissed`. Its first form passed without the fix, as the test's cut stopped transactions and not watches. This one fails without it. The script exits 0.
