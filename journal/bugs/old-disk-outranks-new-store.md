# One old disk replaced a healthy store that had been begun anew

**Found by.** A new independent model tester of the store's fixes (`old_disk_outranks_new_store`).

**How it showed.** A store was restored, and later begun anew on three empty disks. A host came back with a disk from before that. The two that served stopped and copied it, and an acknowledged query was gone.

**Cause.** The fix for undone restores lets a far higher term supersede a store that serves. A restored store's term comes from the clock, and a newly founded one starts at 2.

**First fix, in part.** A stopped disk that lists all three members supersedes nothing, as its restore was complete.
The old disk still won if it listed two members, or if all three restarted together.

**Fix.**
- A founding takes its term from the clock too. The guard that calls it picks the term. Each founder runs etcd until it has written its first log,
  with too long an election timeout to stand, and raises the term there. Founding through one member, as a restore does, would have added seconds to each start.
- A store that an earlier release founded has no such term. Two of its disks beat one of a restored store that had all three members.
- A guard no longer deletes a disk whose term is far from that of the store that it copies. It moves it to `replaced`.

**Last part.** Beside a store that an earlier release founded, an old disk that listed two members still looked like a restore that is under way, and won.
Now this release adds a large constant to its terms, so its own restores are known to be later than any such store. Of two stores that earlier releases made,
the one with two disks wins, and two members that disagree wait for the third. We ran that with 0.5.0 making both stores.
We thought of dating a store by its files, but a copy changes their times.

A disk that was restored and never took a second member still wins. That is the documented rule, and nothing on it shows that the restore was given up.

**Cost.** A founding starts etcd once more. After a restore, all three members of a deployment keep their earlier data, so they need room for two copies.
A restore onto an empty disk outranks nothing if that host's clock is set before the founding.
A restore by 0.5.0 that was killed in the second in which it takes its partner, and is then started by this release, is called off.

**Tests.** `BadDiskTest.test_a_store_that_was_begun_anew_outranks_a_disk_of_the_one_before`, which failed before with "the store was restored from an earlier state, or replaced";
`RecoveryTest.AStoreThatAnEarlierReleaseBeganAnewBeatsADiskOfTheOneBefore`, `OnlyADiskOfAnotherStoreIsWorthKeeping`, `GuardRulesTest.AnOldDiskOfAStoreThatWasOnceRestoredSupersedesNothing`
and `ADiskOfAPairThatAnEarlierReleaseRestoredStopsNoStoreThatItFounded`.
