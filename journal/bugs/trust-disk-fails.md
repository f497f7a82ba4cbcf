# `--trust-disk` on both survivors did not bring the store back

**Found by** the `operator` tester. One member was rebooting, and had been removed, when another's host was lost.

**Cause.** The flag started each disk as it was, and a removed member cannot vote.

**Fix.** The flag now only says that the disk is not old. Any two such disks include one of each quorum, so they are compared as usual, and the
further one is copied if need be. Waiting guards log where their logs end, so that an operator can tell the best disk.

**Cost.** The flag on one member alone no longer starts it.

**Tests.** `BadDiskTest.test_an_operator_can_trust_a_disk_that_was_removed_before_the_other_host_was_lost`, `RecoveryTest.TwoTrustedDisksNeedNoThirdEvenIfOneWasRemoved`.
