# One damaged database kept the store down after a full restart

**Found by** the `t-operator` tester, a model (`damaged_first_disk`).

**How it showed.** All three members died, and member 0's database was cut short. Its log tied with member 1's. The guards started those two again and again, and never 1 and 2.

**Cause.** Disks were ranked by their logs alone, and a tie went to the lowest id.

**Fix.** A guard shows that etcd has ended on its disk without serving. Such a disk loses ties and is not counted on for a quorum, as a full one.
The script's store is back after 3 s.

**If that disk's log was ahead of both others,** the store still waited for an operator, whom the manual told to move the data away. A damaged disk is no better than an empty one, which the store survives, so the guard now decides that itself.
But etcd also fails for a port that is taken or a bad certificate, and a sound disk must not be given up for those. So after each failure the guard starts etcd on an empty folder, with the same ports and settings.
If that works twice while the data fails twice, it shows its disk as one with no intact log. The data moves to `replaced` only once there is a store to copy, so three damaged disks found nothing.
`ThreeMembersTest.test_a_damaged_disk_with_the_longest_log_holds_nobody_up` shows it.

**Test.** `RecoveryTest.ADiskOnWhichEtcdFailsHoldsUpTheOthersOnlyIfItIsAhead`.
