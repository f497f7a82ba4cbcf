# An overloaded live switch gave no upper bounds

**Found by** the independent model tester `inputs`.

**How it showed.** With eight queues on each link, up to 12 of 14 windows had no upper bound.

**Cause.** The rings held more than the switch read in a window. It fell a window behind before the kernel dropped anything, and skipped the backlog uncounted.

**Fix.** A live switch that is a window behind sheds the backlog: its lanes count those frames as dropped, without parsing them. It skips only when it is two windows behind, as after a pause, when the results have gone out without it. To read and parse the backlog on one thread, as before a first window, might never have caught up.

**Test.** `SwitchNodeTest.ALiveSwitchThatIsAWindowBehindCountsWhatItDrops`, which replaces an expected failure, and `FrameQueueTest.FramesThatAreShedCountAsDropped`.
