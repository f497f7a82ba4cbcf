# A paused owner kept its own doubt in place of its successor's rows

**Found by.** The independent model tester `record` (`paused_node_spoils_earlier`).

**How it showed.** After a pause of 6 s, every result named all switches under `missing_earlier`, though all committed results were exact.

**Cause.** The owner finished windows that the switches had released. It lost the race, but kept its rows, as any bounds are true.

**Fix.** A node keeps its own rows only if its commit won. My first version took the latest commit that it knew of as proof for all windows before `settled`, and the test caught that.

**Test.** `PastTest.AnOwnerThatLostTheRaceForAWindowTakesTheWinnersRows`.
