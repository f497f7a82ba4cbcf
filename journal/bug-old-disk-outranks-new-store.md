# One old disk replaced a healthy store that had been begun anew

**Found by.** A new independent model tester of the store's fixes (`old_disk_outranks_new_store`).

**How it showed.** A store was restored, and later begun anew on three empty disks. A host came back with a disk from before that. The two that served stopped and copied it, and an acknowledged query was gone.

**Cause.** The fix for undone restores lets a far higher term supersede a store that serves. A restored store's term comes from the clock, and a newly founded one starts at 2.

**Fix, in part.** A stopped disk that lists all three members supersedes nothing, as its restore was complete.

**Still open.** The old disk wins if it lists two members, or if all three restart together. A founding that took its term from the clock would mend both, but changes every cluster's start, and there was no time to test that. The same tester found that a local restore that is killed while it pairs does not start again (`restore_cut_short`), and that `down --purge` takes a deployment on loopback for a local cluster (`down_kills_deployment`).

**Tests.** `GuardRulesTest.AnOldDiskOfAStoreThatWasOnceRestoredSupersedesNothing`, and the `KnownBug` cases of `RecoveryTest`.
