# Workers that do not wait for each other

In a surge's first window, eight threads carried 18 million packets a second, which was no more than four did. A region that could still spill was counted under its table's lock, and so were the cache and the key slots.
A worker that lost its core there stopped all the others.

## Options

| design | outcome |
|---|---|
| A lock for each table, and copies of its slots that are merged at the seal | 0.7.0. It cannot copy what may spill, which in a flood is most. |
| Turns: put updates by for 32 batches, then count each table that is free | A prototype carried 86 to 99 million on eight threads. A flood's spills then came in lumps, and a quiet region lost its own. Every table's rows also move to another core at each turn. |
| **An owner for each table, and a queue without locks** | Chosen. A list waits for about one batch, and the rows stay in one cache. |

A worker takes a table over when 16 of its lists are queued, so busy tables spread over the workers by themselves. One that loses its core inside a table keeps only that table.
The others then queue up to 4,096 lists each before they wait. Mirrors and the leases of net claims try their locks, and keep copies of the packets that found them taken.
The copies and their merge are gone, so a cell's election is the same rule on any number of threads.

[A later entry](switch-on-one-shared-host.md#handing-a-list-over) changed these numbers, and the rule of ticks below. [Another](row-copies.md) brought copies back, for the updates that cannot spill.

## The rate

`switch_bench scenarios/kestrel-surge.toml 8 1 96 7` runs the surge's hottest switch for a window without pins. These are three alternate runs on an otherwise idle EPYC with AVX2 only.

| commit | millions of packets a second | the same for each CPU-second | and on one thread |
|---|---|---|---|
| 51243532 | 20.9, 29.5, 24.5 | 3.9 to 4.8 | 9.0 to 9.5 |
| a2f88cf3 | 69.4, 72.8, 67.1 | 8.5 to 9.2 | 11.1 to 11.8 |

So eight threads carry six times what one does, where they carried under three. **The 143 million that this switch needs were missed,** because of the cost of a packet on one thread; see [narrow-rows.md](narrow-rows.md).
Sharing still adds a third to the CPU time. Profiles on four threads put that in the first writes and reads of lists that another core has had.

## The pool's fairness

With the queues, the pool's tests passed with one worker, and failed with two, three and eight. A worker held a quiet table's updates until its first batch after the next step, by when another's flood had taken what the step set free.
Now, with several workers, updates wait for one tick of 3 ms at most, and any worker empties all queues before it moves the pool's clock on.

That alone failed `NorDoesOneThatBeginsLateOrIsSpreadOverManyRegions` even with one worker: 668 of 700 spills. The test had passed only because the quiet table's lump came first after each step.
A flood over 20 regions ranks just like the quiet table until the bucket is down to their floor. So a quiet distinct count may now overdraw once in a window, as a steady count may.

The wrong guess was that applying updates at every tick must be fairer for a lone worker too. These are exact shares on the rig, with live plans and every window counted.

| scenario | seeds | before | at every tick | at each step (chosen) |
|---|---|---|---|---|
| `small-hostile` | mean of 701 to 706 | 87.1% | 86.8% | 87.4% |
| `small-surge` | mean of 701 to 706 | 95.8% | | 95.7% |
| `small-surge` | 703, its worst fall | 95.4% | 94.7% | 94.7% |
| `small-mixed` | 701 | 92.0% | 92.3% | 91.5% |
| `small-storm` | 701 | 99.6% | 99.6% | 99.9% |
| `small-ops` | 701 | 100% | 99.6% | 100% |
| `small-calm` | 701 | 100% | 100% | 100% |

No result was wrong. Each change of the spills' order that was tried moved a seed's share by up to a point, either way. Several workers still apply theirs at every tick, and their exact shares were not measured.
The open bug of [early floods](bugs/paced-pool-refuses-bursts.md) shows at 9 of 45 starts, both before and after, but not at the same ones.
