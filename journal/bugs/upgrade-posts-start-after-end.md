# In an upgrade, a refused start came after its end

**Found by** an independent model tester (`upgrade_posts_start_after_end`).

**How it showed.** A new leader set a `start` aside, an old one posted the `end`, and the next new one posted the `start`.

**Cause.** The last release does not know of [kept events](refused-event-skipped.md).

**Fix.** While events are kept, each position is stored twice. If the two differ, an old planner has led, and the kept events other than ends are skipped with a notice. That includes those of alerts that are still open; the last release skips every refused event. Setting none aside in an upgrade would let one bad event hold up all alerts, and going back in the log would repeat all that the old planner posted. My first version took a rewind of time for an old leader, as that also rewrites positions.

**Test.** `OutputLossTest.ARefusedStartDoesNotFollowTheEndThatTheLastReleasePosted`.
