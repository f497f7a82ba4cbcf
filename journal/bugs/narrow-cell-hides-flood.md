# A flood saturated a narrow cell under the count that would prove it

**Found by** an independent model tester (`core`).

**How it showed.** 300,000 SYNs on a customer with a limit of 50,000 were no row and raised no alert, as the cell stopped at 16,383. The stock `syn_flood` failed too, as that is not twice the victim's data segments. Release 0.7.0 was exact.

**Cause.** A counter was sized for eight times the query's *lowest* threshold, under which switches keep quiet. That says nothing of how large a count must be to prove a row.

**Fix.** [Cells are narrow only where a saturated count decides](../cells-that-decide.md), which also has the cost. A query that 0.8.0 planned is widened at its first revision under a new planner, if the wider table fits.

**Tests.** `CellWidths.AreFullWhereNoLowerBoundProvesARow`, `CellWidths.HoldTheLargestThresholdOfTheQuery`, and the floods of `Alerts.TellOfEachKeyThatStaysARowAndOfEachFlood`.
