# A restore with the wrong `--id` or `--dir` reported success

**Found by** a model tester, as a lead.

**How it showed.** `restore` made a new `etcd-N` wherever it was told, and said that it had restored the member. The real disk was untouched, so the store came back as it was.

**Cause.** A member that is restored on a new disk has no folder either.

**First fix.** Without an `etcd-N`, `restore` refuses a `--dir` that does not exist, one that has the disk of a member on another host, and a machine that does not have the member's address.
Creating `etcd-N` overrules all three, as a host behind address translation must be able to restore. The success message names the folder.

A wrong folder that existed, on the right host, still passed for a new disk.

**Fix.** One rule replaced the three guesses: `DIR/etcd-N` must exist.

**Cost.** On a new disk, the operator makes that folder first.

**Test.** `BackupTest.test_a_restore_where_the_member_does_not_run_is_refused`.
