# `watch --from oldest` failed now and then

**Found by.** The `clients` tester, an independent model (`oldest_race`).

**How it showed.** It ended with "past the retention" when a sweep came during its first pages.

**Cause.** The reader starts exactly where the next sweep deletes.

**Fix.** A page that a sweep has passed is read from the store as it was when the pass began. etcd keeps that for about 15 s. Skipping to the new floor would have left a silent gap, and starting later would have hidden kept results.

**Test.** `SubscriptionTest.AReaderFromTheOldestIsNotOvertakenByASweep`.
