# A local restore overwrites the edited cluster file

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** After an upgrade, `restore` put back an entry that the new release refuses, and the cluster did not start. Any other edit was undone in silence.

**Cause.** `RestoreLocal` always wrote the backup's file.

**Fix.** It writes that file only if the folder has none. So a switch that `node add` listed after the backup now joins again, as in a deployment.

**Test.** `test_a_restore_outranks_the_newer_disks_of_a_running_cluster` in `backup_test.py`.
