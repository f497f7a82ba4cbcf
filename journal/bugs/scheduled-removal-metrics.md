# A query lost its metrics when its removal was scheduled

**Found by.** Lead 8 of the round's list, from reading; then shown by a new model tester (`scheduled_removal_metrics`).

**How it showed.** Its series went at once, up to 100 windows early.

**Cause.** Any query with a last window was taken for one that expires.

**Fix.** The metrics ask whether it expires.

**Test.** `ServerTest.AQueryKeepsItsMetricsUntilItsScheduledRemoval`.
