# A scheduled change of a long query applied to packets before its window

**Found by.** An independent model tester (`scheduled_long_change_starts_early`).

**How it showed.** A filter that was scheduled for window 19 counted windows 10 to 19.

**Cause.** The new version began with the long window that covers the scheduled one.

**Fix.** It begins with the first long window that starts then or later. The tester's script still fails. By reading, its request comes before the cluster's first window, where `SkipWarmUp` moves the version back to the scheduled window.

**Test.** `PastTest.AScheduledVersionCountsNoPacketBeforeItsWindow`.
