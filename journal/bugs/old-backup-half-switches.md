# An old backup still hid live results if half of its switches had changed

**Found by** the tester `t-operator`, an independent model (`old_backup_half_switches`).

**It showed** after the restore of a backup of 20 hours before. Two of the four switches had since moved to another site. Results gained 10 windows a second, with 37 minutes to go. A long stop with half of the switches still down did the same.

**Cause.** [A stretch of empty results](old-backup-backlog.md) needed most of the *old* window's switches to say that they had dropped it. That was meant to stop a node that is merely cut off. But a switch that has left never answers.

**Fix.** It is also enough that every switch of the window has dropped it or is silent, and the node reaches today's switches. Both forms of the script now have live results at once.

**A bug in this fix** was found by the tester `r-upgrade`, an independent model (`drained_backlog_blanked`). A late window in which every switch was drained counted as dropped, though none was silent,
and its `previous` lost its rows. The new rule now needs a silent switch (`PendingResultsTest.ALateWindowWithEverySwitchDrainedIsRun`).

**Left open, and [fixed later](backlog-while-switches-down.md).** While most of today's switches were down, a node could not tell that from being cut off, and worked through the backlog window by window.
We thought of a limit on age, as a switch holds 1,024 snapshots at most. But those need not be the latest windows, so it could drop a result that a switch still holds.

**Test.** `LongStopTest.ResultsCatchUpThoughHalfOfTheSwitchesAreGone`: 327 of 5,000 results before the fix.
