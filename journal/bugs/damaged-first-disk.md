# One damaged database kept the store down after a full restart

**Found by** the `t-operator` tester, a model (`damaged_first_disk`).

**How it showed.** All three members died, and member 0's database was cut short. Its log tied with member 1's. The guards started those two again and again, and never 1 and 2.

**Cause.** Disks were ranked by their logs alone, and a tie went to the lowest id.

**Fix.** A guard shows that etcd has ended on its disk without serving. Such a disk loses ties and is not counted on for a quorum, as a full one.
The script's store is back after 3 s.

**What is left.** If that disk's log is ahead of both others, the store waits for an operator. It may hold an acknowledged write, if another disk is old.

**Test.** `RecoveryTest.ADiskOnWhichEtcdFailsHoldsUpTheOthersOnlyIfItIsAhead`.
