# A new mirror took the spills that older counts needed in an attack

**Who found it.** The independent model tester `stress`.

**How it showed.** A query that searched payloads cut the older queries' pool from 57,000 spills a window to 7,000. Several of them then had no row in any window of their attacks.

**Cause.** A mirror's whole rate counted as a need, which only the agent's memory limited. Its pool was also filled before the counts' room for attacks.

**Fix.** A tap that needs every spill may come or grow only if the counts keep four times their claims, or three quarters of all spills. Mirrors' pools keep to the same limit. The counts then still lost a third, which I wrongly put down to too small a margin. The unclaimed spills that the mirror could not take were going to nobody, and now go to the counts.

**Test.** `MirroringNewcomer.LeavesOlderCountsTheSpillsForTheirAttacks`, with and without training.
