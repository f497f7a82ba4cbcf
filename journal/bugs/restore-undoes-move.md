# A restore gave a moved switch's name back to its old host

**Found by** the independent model tester `deployment` (`restore_revives_moved_from_host`, `moved_switch_stays_out_after_restore`).

**How it showed.** A switch moved after a backup, which was then restored. If the old process still ran, it was the member again, and results were `exact` with none of the traffic. If not, the new one stayed out, though the manual said that it returns.

**Cause.** The old process believed the restored plan. The new one asked for its place back only if that plan had an id for its address. Otherwise it started over, and forgot that it had been a member.

**Fix.**
- The old process marks every window after the move as partial, since it may be asked before it hears of the restore. It notes the move in its `--dir`, and ends with an error if a store that knows nothing of it gives it the name.
- The new process keeps its memory when it starts over, and so gets the name once the old address is vacant.
- Each planner keeps the switches' addresses beside its archive. If the new process and a planner both say where the switch was until the restore, it gets its name though the old address answers. This came later, for an old process that never saw the move.
- `status` reports any second process that asks for a member's name.

| option | why not |
|---|---|
| Believe a process that says it was the member, though the old one answers | Anyone with the key could then take a working switch's name. |
| Keep the new process's memory on disk too | A host that was stopped before the switch moved on would later claim the name, and get it at the real one's next restart. |
| Let a planner redo the move unasked, or for any process at that address | A planner that was down during a later move would take the name from the real switch. |

**The rest.** An old process that never saw the move was still counted until the new one asked, or until `node add` if that had restarted too. A planner cannot prevent that, as no result waits for one.

So every planner and stream node now keeps in a file the terms that a move has ended. Only a store that has gone back can have such a term for longer. A stream node takes nothing but the time from that id in those windows, so results name the switch as missing. It still takes the time, as a small cluster could otherwise not even accept the `node add`. A node that finds such a term also puts it in the store, for those that have lost their disks. `node add` with the old address gives the switch a new id there.

A node that was down while the switch moved back errs the other way, and the switch is then missing until `node add`. A stream node with an empty disk knows nothing until one node that remembers has started. If none does, the cluster is in the very state that it had before the move, so nothing can show it.

**Tests.** `VacatedSeatsTest`, `KeysTest.test_an_old_process_that_never_saw_its_move_is_not_counted_after_a_restore` and the next, `SeatMemoryTest`, `KeysTest.test_a_move_outlasts_a_restore_though_the_old_process_still_runs` and `MembershipTest.ASecondProcessWithAMembersNameIsReportedUntilItStopsOrTakesOver`.
