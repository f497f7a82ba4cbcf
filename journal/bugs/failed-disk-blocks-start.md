# A disk that took no writes kept two sound members from starting

**Found by** an independent model tester (disks).

**How it showed.** After a restart of all three members, the one whose ext4 had met an I/O error was chosen to start, and its guard ended 97 times in 100 s while the others waited. A disk without inodes did the same.

**Cause.** The guard asked `access` and the free bytes. A disk that has failed can still be mounted for writing, so an earlier fix for read-only disks missed it.

**Fix.** The guard makes a file. If the disk refuses, it counts as full, and the others start without it.

**Test.** `test_a_disk_that_takes_no_new_file_keeps_no_other_member_from_starting`.
