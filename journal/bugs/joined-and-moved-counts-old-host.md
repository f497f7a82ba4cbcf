# A switch that joined and moved since a backup is counted at its old host

**Found by** an independent model tester of the fixes.

**How it showed.** After the restore, the old host joined by itself, and ten results of ten were `exact` without the switch's packets.

**Cause.** `VacatedSeats` matched a term by its id and first window, and a new enrolment has others.

**Fix.** It matches the switch's first term from that window on, if that has the old address. Results then name the switch as missing, and `status` asks for a `node add`.
Refusing the enrolment would not do: results would be `exact` without the switch, and a planner with an empty disk could admit it before it hears of the move.

**Cost.** A plan did not say who asked for a term, so an operator who added such a switch at its old address had to repeat `node add`. [It does now](spare-again.md).

**Tests.** `VacatedSeatsTest.AnOldHostThatJoinsAnewIsNotCounted`, and `test_a_switch_that_joined_and_moved_since_a_backup_is_not_counted_at_its_old_host` on real processes. Both failed before.
