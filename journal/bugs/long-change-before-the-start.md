# A long query's change that was scheduled before the cluster's start applied too early

**Found by.** An independent model tester (`scheduled_long_change_starts_early`), whose script still failed after the fix for running clusters.

**How it showed.** A version that was scheduled for window 19 counted windows 10 to 19.

**Cause.** Before the first window, `previous` needs no warming up, so every verdict was moved to the scheduled window itself.

**Fix.** A query with a long version keeps its verdict, unless no packet comes before the scheduled window.

**Test.** `PastTest.AVersionThatIsScheduledBeforeTheStartCountsNoEarlierPacket`.
