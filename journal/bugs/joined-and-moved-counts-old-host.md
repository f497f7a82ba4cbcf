# A switch that joined and moved since a backup is counted at its old host (open)

**Found by** an independent model tester of the fixes.

**How it showed.** After the restore, the old host joined by itself, and ten results of ten were `exact` without the switch's packets.

**Cause.** By reading, `VacatedSeats` matches a term by its first window, and a new enrolment has another.

**Fix.** None was tried yet.

**Test.** None yet.
