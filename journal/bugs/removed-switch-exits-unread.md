# A removed switch exits though its long window is unread

**Found by** an independent model tester of the fixes.

**How it showed.** With the only stream node paused for over 20 windows, the switch's counts were lost. The result was marked as degraded.

**Cause.** It exits about 20 windows after the close, whether or not it has been read.

**Fix.** The planners publish a plan once the last long window that reads a removed switch has closed. The switch exits when all earlier plans are deleted, which they are only after their results are committed. Waiting until it has been asked would have needed no plan, but a switch that was drained first is never asked.

**Test.** `test_a_removed_switch_stays_until_its_long_window_is_read`. It failed before.
