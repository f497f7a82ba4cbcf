# `watch` read a busy stream from only one planner

**Found by** the independent model tester `deadlines` (`short_window_watch_late`).

**It showed** with windows of 0.25 s: a planner's pause delayed results by over three windows.

**Cause.** `watch` opened and kept its second stream only on heartbeats, which needed 0.25 s of quiet. Quiet stood for two things: the stream has caught up, and the link has room.

**Fix.** At `watch`'s request, a planner also sends heartbeats on a busy stream that has caught up. Those bear the planner's time, so the client sees whether they waited in a queue, and counts only those that did not.
Without the time, two streams would [clog a slow link](watch-on-slow-links.md) again, as the planner cannot see past its socket's buffer.

**Tests.** `ServerTest.AWatchThatIsNeverQuietGetsHeartbeats` and `BusyWatcherTest`.
