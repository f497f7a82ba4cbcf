# The other two members undid a restore

**Found by** the `operator` tester, with the documented steps. The `t-operator` tester showed the same with `--start-alone`: two stores served.

**Cause.** The leader removes the first member that stops, so the other two are a pair that may start alone. A restored disk held them back only
while its guard counted as stopped. Once they served, the restored member either stayed apart, or wiped itself to join them.

**Fix.** A restore already raised the disk's term to the clock's milliseconds. Each guard now shows the term of its store at all times.
A store that is over 100 terms behind another does not start, is not joined, and stops if it serves. Its data then moves to `replaced`.
The new term is also above the replaced disk's, in case a clock was wrong. `--start-alone` is refused while another member serves.

We first thought of a mark on the restored disk. An old copy of that disk would carry the mark too, and would later undo acknowledged writes.

**Cost.** A serving guard asks the other two once a second. A pair that starts before the restored member cannot know of it, and what it
acknowledges until then is only in `replaced`.

**Tests.** `BackupTest.test_a_restore_outranks_a_pair_that_serves_and_belongs_to_the_folders_owner`, `GuardRulesTest.APairDoesNotStartBesideARestoredMember`,
`BadDiskTest.test_no_member_starts_alone_beside_a_store_that_serves`.
