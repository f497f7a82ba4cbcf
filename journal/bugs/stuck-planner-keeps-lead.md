# A planner that could do no work kept the lead

**Found by** an independent model tester (`stuck_planner_keeps_lead`).

**How it showed.** The leading planner's link dropped packets over 1,450 bytes. A flood's alert came after 36 s, when the link was repaired.

**Cause.** The lead is renewed by a small write, whatever has become of the leader's work.

**Fix.** With each beat the followers also read when the alerts' cursor and the results' `settled` last moved. One takes the lead if results have settled twice, over 5 s, and the cursor has not moved.
The wait doubles with each leader that does no better, so work that is slow for all of them still gets done.

The leader cannot judge this itself, as one that hears of no results thinks that it has nothing to do. Padding the beat would have cured only this fault.

**Test.** `LeadershipTest.ALeaderThatBeatsButHearsOfNoResultsIsReplaced`.
