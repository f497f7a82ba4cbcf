# An early start dropped the window that it had passed, and called its peak exact

**Found by** an independent model tester (`core`).

**How it showed.** A burst of 200,000 packets at a slow switch was on record as an attack of 1,500, with `peak_exact`. Its tail in the next window had started the alert first.

**Cause.** A result that an alert's start had passed was ignored for that key. The alert's own result then set `peak_exact`, as only its notice seemed to have put it in doubt.

**Fix.** A passed result or notice that has the key moves the alert's beginning back, and adds to its peak and prefixes. The alert keeps its id, so `since_window` can be lower in later events than in the `start`.
`peak_exact` now follows only results, and an event hides it while the alert's own result is still to come. So nothing has to set it again.

**What failed.** The first version did this only for results. The property test found that an earlier window's *notice* can also come after the start.

**Tests.** `NoticeTest.AResultThatItPassesAddsItsPeakAndItsWindow` and `Notices.OnlyEverAddToTheAlerts`.
