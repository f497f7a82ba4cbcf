# A test failed while it copied a running member's folder

**Found by** repeating the wall-clock tests: `test_a_damaged_disk_is_not_given_up_for_an_old_one` failed in its set-up in one run.

**Cause.** The test pauses etcd and copies its folder, to have an old disk later. The guard goes on running, and renamed its draft `changed.PID.part` between the listing and the copy. The fault tests copied running members' folders in the same way.

**Fix.** Both copies leave out drafts, which nothing reads. No limit, timing, workload, seed or assertion changed. The product had no bug.
