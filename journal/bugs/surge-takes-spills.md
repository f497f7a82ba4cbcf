# A surge degraded a query that it misses

**Found by** the simulator, seed 4864.

**How it showed.** With no fault, a query on ACKs was degraded in the first window of a SYN surge, and exact without the surge.
It was never short of tuples, so the first guess, the scheduler, was wrong.

**Cause.** The plan had no training, so the query had next to no quota of its own. Two thirds of its table's spills lay in the switch's pool, of which the
flooded tables had taken most.

**Fix.** A table whose usual spills are unknown, as without training or on a small network, keeps its whole pool and stays out of the switch's.
It costs such a table the spills that it could have borrowed.

**Tests.** `Simulation.AFloodLeavesATableThatItMissesItsSpills`, which is the seed, and `DivideSpills.ATableWhoseUsualSpillsAreUnknown...`.

That left trained plans of large networks open, as a flood could take first what a table borrowed from the switch's pool. The last section closes it.

## Counts, once the pool had ranks

**Found by** seeds 1177 and 1381. Slots and the pool of samples were suspected, but their plans had neither.

**Cause.** Ranked counts have no pool of their own. A floor keeps only what better claims usually take, which was 0 to 4 spills.
So the flooded counts could empty a pool of 147 or 224, and leave nothing for the query on ACKs.

**Fix.** A count leaves as many spills in the pool as it has had, up to 256. That is next to nothing of a default switch's 750,000, though no large scenario was run with it.
Leaving twice as many mended no more of the seeds that then failed.

**Tests.** Both seeds. The last section's ranks have replaced this fix.

## Switches with few spills

**Found by** seed 1094, where a count by protocol was admitted coarse, and 1149, where a surge degraded the query on ACKs.

**Cause.** Each region of a distinct count, or of a count without a threshold, needed 32 spills. Those switches had 351 and 321 a window.
One table's regions took most of them, which left too few to admit another query whole, or a pool of only 63.

**Fix.** That need is at most a 64th of the switch's spills. Nothing changes from 2,048 spills a window up. Mirrors keep their 32:
a first version cut theirs too, and three other seeds failed, as a mirror cannot borrow.

These are the seeds of 2,000 to 6,999 that have at most 200 mirrors a second. The exception for mirrors was found on them.

| | seeds that fail | exact results | `coarse` | `refining` | `overflow` |
|---|---|---|---|---|---|
| before both fixes | 15 | 36,039 | 472 | 946 | 790 |
| after | 1 | 36,504 | 230 | 637 | 1,045 |

**Left open.** In that one, 5044, and in 433, a surge degrades the query on ACKs. Both passed before; 5044 did so only as its result was inexact without the surge too.
In 5044 several flooded counts probably leave too little of a small pool. In 433 the query is now a mirror, which loses two packets, probably as a replan in the surge shrinks its quota.

## The cause of them all

Each fix above guarded one case of the same fault: floors came from the plan's estimates, and within a floor the pool was first come, first served.
At the full rate of `kestrel-hostile` (seed 601), a SYN flood left 27 regions of the DNS table lossy that had been whole in calm.

**Fix.** [Spills now rank by what their claim is taking](../spill-ranks.md), so a flood is refused first. A switch with too few spills for ranks divides them among its tables. That mended seed 5044.

Seed 433 had another cause, and the guess above was wrong: its mirror's pool grew in the surge. The limit on each second dropped spills from the longest queue, which was the mirror's, though it was within its quota.
Regions that their meters have refused now lose first.

**Tests.** `SpillPool.AFloodInOneTableCostsAnotherNoSpills`, `SpillPool.NorDoesOne...`, `MirrorRate.ARegionThatIsOverItsQuota...`, and `Simulation.ASurgeDegradesNoOtherQueryOnSwitchesWithFewSpills`.

**What remains true.** A flood on hundreds of regions lowers every region's fair share. A region that takes more than that share, and more than its quota, loses.

