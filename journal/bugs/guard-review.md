# Six faults in and beside the guard's new rules

**Found by** an independent model tester, who was asked to break [those](zone-lost-link-by-link.md) [fixes](restore-drops-acknowledged.md). The first four came with them.

| how it showed | cause | fix | test |
|---|---|---|---|
| With the link between A and B cut, a restart of C stopped the store until the link healed. | B now kept its vote, so all three disks had to be compared. Each guard went by what it heard itself. | A guard also tells what it heard in its last two rounds. The others use that to stop, to compare and to learn of a call, but never to remove a member. | `ThreeMembersTest.test_the_member_between_two_that_cannot_hear_each_other_may_restart` |
| A sound database that belonged to root was given up as damaged. Beside an old disk, that lost an acknowledged write. | etcd failed on the data and started without it, which was the whole test. | A file that the user may not open ends the guard. And a disk is given up only if another log reaches its commit index. | `BadDiskTest.test_a_damaged_disk_is_not_given_up_for_an_old_one` |
| A restore was refused for a change that nobody had made. | A clock was set back, so the last change lay in the future, and was dated anew. | Such a date is marked as a guess. It does not count at a member that could not have started without the restored one. Where a pair could have, the refusal stays, and names the clock. | `BackupTest.test_a_clock_that_was_set_back_does_not_stop_a_restore` |
| A second restore deleted data that the last release's guards had served. | They do not remove the mark that says it has not served. | The mark holds the log's end, and counts only while the log ends there. | `BackupTest.test_a_restore_keeps_data_that_has_served_though_it_still_has_its_mark` |
| Disks that were swapped among the hosts still founded an empty store. | A neighbouring folder of another host's member was ignored. | A guard with such a neighbour may rejoin, but founds nothing. | `ThreeMembersTest.test_members_whose_disks_were_swapped_found_no_new_store` |
| A member that was cut off only on its peer port was not removed in 100 s. | It answered "no quorum", and so got the patience that is meant for a long copy. | Only a member that has yet to serve gets that. | `AbsencesTest.OneThatHasServedAndFindsNoLeaderIsRemovedAsSoon` |

The first relay still counted the unheard member as a voter, so the others waited 256 election timeouts for a quorum with it.

The first test of a damaged disk had staged its longer log with an old copy of the other disk, and so had asked for that very loss. It now has the leader log a write alone.
