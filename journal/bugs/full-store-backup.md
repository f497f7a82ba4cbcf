# The backup of a full store could not be restored

**Found by** the `t-operator` tester. `restore` failed with "database space exceeded", whatever the quota was by then.

**Cause.** etcd's space alarm is in its database, and so in the backup. A restore must write an epoch.

**Fix.** The etcd that runs alone for a restore, or for `--start-alone`, gets the database's size on top of its quota, and has its alarm lifted.

**Test.** `EtcdStoreTest.TheBackupOfAFullStoreCanBeRestored`.
