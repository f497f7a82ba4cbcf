# A power loss took a switch's recent recording

**Found by** an independent model's check of the promises.

**How it showed.** One switch lost at least the two minutes before a power loss.

**Cause.** The files were never synced.

**Fix.** Changed files and their folder are synced after each window, on a thread of their own, so that a slow sync makes no gap.

**Cost.** Three or four syncs a window. Switches that share a host space theirs out to ten rounds a second in all.

**Test.** `AgentTest.SyncsEachWindowAndItsFolder`. No power was cut to test it.
