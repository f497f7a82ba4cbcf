# A restore that ran out of space kept the old cluster from starting

**Found by** the `t-operator` tester, a model (`failed_restore_fills_disk`).

**How it showed.** `restore` stopped a local cluster, failed in etcd, and left its copy in `etcd-0/restoring`. Too little was then free for `up`.

**Cause.** The copy was removed only on success, and nothing looked at the free space first.

**Fix.** The copy is removed on every way out, and `restore` checks for room before it stops anything.

**Cost.** The check leaves some slack, and does not count on the `replaced` that the restore would delete.

**Test.** `BackupTest.test_a_restore_that_fails_leaves_no_copy_behind`. The script shows the check, as it needs a small disk of its own.
