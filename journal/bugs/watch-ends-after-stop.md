# After a long stop, a `watch` that had waited it out ended as "past the retention"

**Found by** the independent model tester who reviewed the fix for old backups (`watch_ends_after_stop`, `resume_in_stretch` and `from_lost_in_upgrade`). That fix caused them.

**How it showed.** After a stop of 20 hours, a plain `watch` of 298 queries ended with 256 stretches unread. Resuming inside a stretch got 410. And a `watch --from` of 0.5.0 that waited out the upgrade got a stretch's windows from before its `from`.

**Cause.** The settled mark now leaps to the present, and the floor followed. A reader's position stays before the stretch until it has expanded every query's. An id of 0.5.0 does not hold `from`.

**Fix.** A stretch uses up no retention: the floor stays before its first window for as long as its last is kept. The cap on bytes still passes it. An id without `from` takes the request's.

**Tests.** `JanitorTest.AStretchIsKeptFromBeforeItsFirstWindowForAsLongAsItsLast`, and the end of `SubscriptionTest.ARepeatedResultComesOnceForEachWindowThatIsAskedFor`.
