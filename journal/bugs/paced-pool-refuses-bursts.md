# The paced pool refuses a burst, and a smaller count as a flood begins

**Partly fixed.** It costs exactness, and no bound.

**Found by** testing the manual's claim that a flood takes no spills from a region that wants fewer. The [pool](../spill-ranks.md) had 600,000 spills for 3 s, all claims had one worth, and the count had the quota that a plan gives.

| A count wants | Beside | It gets |
|---|---|---|
| 1 or 3 a millisecond | a flood that begins at once, in 1 to 1,000 regions | all |
| 10 a millisecond | the same in one table, of 1 to 250 regions | all |
| 10 a millisecond | the same in four tables of 20 regions, which each want 60 | none after the flood's first 21 ms |
| 10,000 at once | nothing | all |
| 20,000 at once | nothing | 16,244 |
| 10,000 at once | a steady flood | 9,150 |

**Cause.** A rank goes by what a claim has just wanted. A flood begins with the best ranks, so it empties the bucket, and the quota lasts for less than the bucket takes to fill again.
A burst soon has a poor rank, so it gets under half of a bucket that holds a sixteenth of the pool. The pool without a pace let a region take its whole draw at once.

**Fix.** A count that has already had twice its recent demand may overdraw once in a window, by half of that demand, at the rank of a claim an eighth of its size.
Counts of 3 to 30 a millisecond then kept all their spills beside floods in four or eight tables that began at 0.5 s or 2.4 s. The scenarios were not run at full size with it.

**What failed.** An overdraft for every count held the burst too. But a burst looks just like the start of a flood, which then overdrew as well, and three tests of quiet counts failed.
An overdraft at half the rank let a count of little worth take a better one's spills.

**What is left.** The burst, and a flood that begins before the count has shown itself steady, as at 0.15 s.

**Tests.** `SpillPool.AWideFloodThatBeginsAtOnceCostsASmallerCountNoSpills`, `KnownBugNorDoesOneThatBeginsEarlyInTheWindow` and `KnownBugABurstOfAThirtiethOfAnIdlePoolIsHeld`.

**A deeper bucket** of an eighth of the pool was tried too. It held this burst, but only moves the limit, and did nothing for the early flood. A flood could then use under nine tenths of the pool, which `AFloodCanUseMostOfThePoolAndStillLeavesAQuietCountItsSpills` forbids.
