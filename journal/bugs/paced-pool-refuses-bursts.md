# The paced pool refuses a burst, and a smaller count as a flood begins

**Open.** It costs exactness, and no bound.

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

**Not tried.** A deeper bucket, or a larger quota for the moment of onset. Each takes spills from other claims, so it needs the scenarios' figures.

**Tests.** `SpillPool.KnownBugAWideFloodThatBeginsAtOnceCostsASmallerCountNoSpills` and `KnownBugABurstOfAThirtiethOfAnIdlePoolIsHeld`.
