# `backup` overwrote the last copy of the hour that was only in its store

**Found by** an independent model tester (disks).

**How it showed.** After the only planner had lost its disk, and `restore --planner` had brought the segments back, the next backup replaced the file. That lost 7 of 18 results, which the old file's store had.

**Cause.** The check for a last copy looked only at the file's segments.

**Fix.** The header says which windows the store had, and the file is kept if the planners have lost any. A backup by 0.8.0 does not say, and is judged as before.

**Test.** `HistoryTest.test_nor_one_that_it_has_only_in_its_store`.
