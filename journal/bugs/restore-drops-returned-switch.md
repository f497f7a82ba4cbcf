# A local restore left out a switch without a word

**Found by** an independent model tester (`restore_drops_returned_switch`).

**How it showed.** A switch was removed before a backup, and added again after it. After `restore`, results were `exact` without it, and nothing said so.

**Cause.** The members are the backup's. A switch [asks for its place back](restore-strands-returner.md) only if its process outlives the restore, and a local restore ends them all. The manual's "has run since" did not say that.
`restore` names the switches that the backup's cluster file lacks, and both files had this one.

**Fix.** `up`, with which a local restore ends, names each switch of the file that is not a member.
It does not add them. One may have been replaced by a switch that the backup brings back, and [both would count the same packets](local-restore-doubles.md).

**Test.** `test_a_restore_starts_no_switch_beside_the_one_that_it_replaced` in tests/cli_test.py.
