# A leader that woke in the midst of a repost made ended alerts page again

**Found by** an independent model tester (`outlets`).

**How it showed.** The leader was paused in the first of four posts of 1,800 alerts. Its successor ended them all. On waking, it posted the other 1,300 as firing.

**Cause.** The output checked its lead before each post of events, but a repost went from batch to batch by itself.

**Fix.** The output makes each post of a repost itself, after the same check. Once its lead is in doubt it drops its copy, and reads the alerts anew if it still leads.
A pause between the check and the socket's write can still send one batch, as it can for events.

**Test.** `OutputLossTest.RepostsStopBeforeAnotherPlannerCanLead`.
