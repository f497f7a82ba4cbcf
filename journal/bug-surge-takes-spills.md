# A surge degrades a query that it misses (open)

**Found by** the simulator, seed 4864. The cause was not known.

**How it showed.** With no fault, a query on ACKs was degraded in the first window of a SYN surge, and exact without the surge.
It was never short of tuples, so the first guess, the scheduler, was wrong.

**Cause.** The plan had no training, and the query needed more spills than its own quota. The rest come from the switch's pool, of which the
flooded tables had taken most. With that pool made endless, the seed passes. The result is marked, and pins make the next one exact.

**Why it is open.** Only a pool that is divided beforehand shields a table, and the pool exists because every table would then have far fewer spills.
That trade needs measuring on the full surge.

**Test.** `SpillPool.KnownBugAFloodInOneTableCostsAnotherNoSpills`, expected to fail.
