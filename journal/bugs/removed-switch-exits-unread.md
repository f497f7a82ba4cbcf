# A removed switch exits though its long window is unread

**Found by** an independent model tester of the fixes.

**How it showed.** With the only stream node paused for over 20 windows, the switch's counts were lost. The result was marked as degraded.

**Cause.** It exits about 20 windows after the close, whether or not it has been read.

**Fix.** None has been tried.

**Test.** None yet.
