# While any switch was down, a false early suspicion stayed open

**Found by** an independent model tester (`outlets`).

**How it showed.** A healthy server's burst of SYNs started a suspicion, which its own window refuted. Another switch had been dead for five windows, and the alert still fired 39 s later.

**Cause.** A query without alerts forgot its outages. So the old outage was dated to the suspicion's window, and the key seemed to have gone with that switch.

**Fix.** The leader [follows every query's outages in memory](../outages-and-alerts.md), and an alert begins with those. An outage that a new leader cannot date counts as old for a suspicion.

**Tests.** `NoticeTest.ARefutedSuspicionEndsBesideAnOlderOutageAlsoUnderANewLeader` and `Notices.OnlyEverAddToTheAlerts`.
