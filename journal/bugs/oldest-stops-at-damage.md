# One damaged record stopped `watch --from oldest` for as long as it was kept

**Found by** an independent model tester (tester31).

**How it showed.** An event was damaged in the store, and archived as a gap. From then on, `watch --events --from oldest` ended there with an error, so a restarted blocker got no later alert.

**Cause.** [The fix that named such gaps](one-damaged-record-stops-all.md) made every watcher fail at them, but `oldest` knew only of windows that were lost whole.

**Fix.** A reader that asked for `oldest` passes over the archive's gap, and `status` names it for five minutes. Starting after the gap would have hidden the starts of open alerts.

**Test.** `DamageTest.AWatcherOfAllThatIsKeptPassesOverIt`.
