# A restore by root was ignored

**Found by** the `operator` tester. The nodes ran as a service user, and the store came back unrestored, or new and empty.

**Cause.** The restored files were root's, and the guard took a log that it could not read for no log.

**Fix.** `restore` gives the files to the folder's owner. A disk that cannot be read ends the guard with an error. Disks whose logs are
all damaged no longer found a new store either.

**Cost.** A member with an unreadable disk needs an operator, even if the others could refill it.

**Tests.** `EtcdFolderTest.ADiskThatCannotBeReadIsNotEmpty`, `RecoveryTest.DamagedDisksAreNotTakenForANewStore`,
`BackupTest.test_a_restore_outranks_a_pair_that_serves_and_belongs_to_the_folders_owner`.
