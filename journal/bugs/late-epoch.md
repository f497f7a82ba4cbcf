# `--trust-disk` served before it began its epoch

**Found by** a model reviewer, by reading.

**How it showed.** The first read after `--trust-disk` had the old epoch. A node that knew of lost writes could write in that tenth of a second.
If both guards died in it, the epoch was never written, and such nodes and event ids stayed valid.

**Cause.** The guard wrote the epoch once its member served, and only its memory said that one was due. `--start-alone` too forgot it if it was killed after raising the term.

**Fix.** Where the trust is needed, the further disk does as `--start-alone` does, on a port that no node knows, and the other copies it.
A file in the data says that an epoch is due until it is written. If all disks can be compared, the flag changes nothing.

**Cost.** The second disk is copied, and its data stays in `replaced`. So does the third's, if it returns.

**Tests.** `test_trusted_disks_serve_nothing_in_the_epoch_that_may_have_lost_writes`, `RecoveryTest.TrustedDisksBeginANewStoreOnlyIfAWriteMayBeLost`.
