# On disks under the archive's reserve, a restore left alerts open for good

**Found by** an independent model tester (disks).

**Cause.** The reserve that the archive leaves to the store also refused the small files of open alerts and of switches' addresses, from which a restore ends the alerts that it has undone. No segment had been due, so `status` said nothing.

**Fix.** The reserve holds back only segments. On a disk that is really full those files still fail, and so does the next segment, which `status` names.

**Test.** `test_a_full_disk_is_an_alarm_and_stops_nothing` now also requires that file.
The tester's script frees the disks only if the bug shows, and then waits for a green `status`, so it cannot pass a fix. With the disks freed in both cases, it exits with 0.
