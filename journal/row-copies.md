# Copies of the rows, and what is left of a packet's cost

**Problem.** A packet cost 60 ns on the shared Zen 4 hosts, against a target of 39. [One such host](switch-on-one-shared-host.md) had put a third of that in the hand-over of updates between workers.
**The target was missed.** Most of the hand-over is gone, but it was a smaller part than we thought. The larger part is the host's other tenants.

## What is handed over

These are shares of each table's updates, in a window with pins. An update can make no spill if its key is pinned, or if its region has no quota, draw or key slots.

| table | storm: updates a packet; pinned; region cannot spill | surge: the same |
|---|---|---|
| bytes by destination | 0.85; 35%; 62% | 0.95; 17%; 82% |
| the same, to web ports | 0.48; 16%; 80% | 0.86; 8%; 90% |
| ACKs by destination | 0.43; 37%; 57% | 0.11; 31%; 63% |
| SYNs by destination, and by /24 | 0.06; 33%; 0 | 1.47; 99%; 0 |

So over nine tenths of the updates need no owner. Nor do those that a distinct count thins out.

| option | verdict |
|---|---|
| Pack an update into 10 bytes, from 20 | Not built. It halves what copies remove altogether. |
| Make each worker's packets by key | A cell is a hash of its key, so the tables would not split the same way. |
| Add up a key's packets first, and hand over the sums | Not built. An election would see bursts, and name more than a switch could. |
| **Count those updates in the worker's own copy of the rows** | Chosen. The owner still counts straight into the table, so one worker is the exact model. |

Release 0.7.0 had copies too, but of whole tables, and none where a region could spill. [The queues](update-queues.md) stay for all that may spill.
A worker starts a copy only after four such updates for each slot, as a merge reads every slot.

**Merging a cell.** The first rule let the incumbent with more votes keep all its counts. `WorkersTest.ACellEndsWithOneIncumbentAndEveryPacket` showed that this names packets which one register would have spent on ousting the other.
Now a copy's uncancelled votes run against the table's, and what they spend is not named.

**Digests** are read up to 33 times a second, which is too often for whole merges. A worker notes the slots that have a small part of their step in its copy, and only those are merged, with the ones that are told of or followed. So a key can be told of a quarter of a step late.

## What it gains

A scratch form of `switch_bench` ran in slices of 30 ms, and pinned each view's largest keys. It was unpaced, with seed 1, and no answers were checked. Three Zen 4 hosts each ran both builds twice, alternately.
One thread's cost moved between 28 and 66 ns from one second to the next, and the generator's in step with it. So the table also gives the pipeline's time as a multiple of the generator's.

| Zen 4 | before: CPU ns a packet; multiple | with copies |
|---|---|---|
| storm, one worker | 28 to 64; 2.8 | the same code |
| storm, two | 34 to 71; 3.2 | 29 to 65; 3.3 |
| storm, four | 35 to 82; 3.5 | 39 to 62; 3.3 |
| surge, one | | 41 to 98; 6.3 |
| surge, eight, with pins | 55 to 101; 8.1 | 61 to 97; 6.9 |

**That is about a seventh of the surge's pipeline on eight workers, a twentieth of the storm's on four, and nothing on two.** Five of the six surge runs were quicker, and they carried 74 to 120 million packets a second. It needs 143.
On two Zen 5 hosts the copies gained nothing that noise did not hide. With all the steps below, they carried 132 to 193 million there with pins, and 125 to 157 without.

`small-surge` on four switches at 8.4 million packets a second ran unpaced for ten windows, with seed 5601. Of 997 results, 931 were exact on four threads before, 930 after, and 930 on one thread. All were checked, and none was wrong.

## Other steps

Builds shared one Zen 5 core, three or four at a time, on a machine with a load of 60 to 120. Gains are of the whole CPU time, and under 2% is noise.

| step | storm | surge | `tier1-1000` |
|---|---|---|---|
| Lists of 1,024 to 1,800 updates in place of 384, where batches are large; 1,536 was chosen | 3 to 4% | 0 | 3 to 8% |
| Prefetching the pins' entries, displacements and regions | 4% | 1% | |
| Fetching a one-word pin with a plain load, and not into a vector | 4% | -1% | |
| Prefetching both ends of a key slot, 16 records ahead | 2% | | |
| Adding pinned keys to their prefixes at the seal, and not for each packet | 0 | 4 to 6% | |
| **All, three builds to a core** | **2 to 4%** | **3 to 7%** | **-1 to 11%** |
| All, on two quieter Zen 5 hosts | -1 to 2% | 1 to 5% | |

**They do not add up.** All but the last save cache misses, so they gain only as far as neighbours take the caches away, and a miss that one saves often moves to the next step.
The longer lists also changed when the [open bug of early floods](bugs/paced-pool-refuses-bursts.md) shows. It is now at 2 of 45 starts, from 17, so its test has those two as well.

## Against 0.7.0

**The targets of 2.5 times less CPU, and 2 times with AVX2, were not shown.** `bench/one_switch.py` ran 51243532 and 8f214811 alternately on the wall clock, with four Zen 5 cores, eight stream nodes and seven windows, on seeds 5611 to 5613. Answers were not checked.
The machine's load was 85 to 180, and compilers were seen on those four cores, so one build's times differ by almost two to one.

| CPU a window, s | 0.7.0 | now | ratio |
|---|---|---|---|
| `kestrel-calm`, 20 million packets a second | 8.3; 7.4; 7.4 | 3.8; 4.2; 5.3 | 2.2; 1.7; 1.4 |
| the same again, ten minutes later | skipped packets; 9.4; 7.5 | 3.9; 3.6; 2.8 | –; 2.6; 2.7 |
| `kestrel-surge` at 5 million before the surge | skipped packets; 7.6; 8.7 | 5.0; 5.0; 4.4 | –; 1.5; 2.0 |

At 8 million, 0.7.0 skipped packets in all three surges, and the new build in one. A lone switch gets the whole budget, so its distinct counts are far busier than those of one among 200.
With AVX2 only, both builds' `switch_bench kestrel-calm 1 1` shared one core. They carried 11.6, 13.4 and 14.8 million packets a CPU-second, and 17.7, 22.7 and 25.7, which is 1.5 to 1.7 times. `tier1-1000` was not compared.

**With a third of two cores stolen, the target of 0.2 s was missed.** In 100 windows of the storm, seed 5614, it gave up 13 of the 97 that count, and sealed in 0.87 s at the median and 3.1 s at worst. Other work reached those cores too.
In 25 windows side by side, f17ce530 gave up one and the new build four, and their worst seals took 2.5 and 2.7 s. With their cores swapped, neither gave one up. They sealed in 182 and 119 ms at the median, and 379 and 445 at worst.
So these runs say little, and [0.28 s on quiet cores](crew.md#with-a-third-of-the-cpu-taken-away) has to be measured again.

## What failed, and wrong guesses

| idea | outcome |
|---|---|
| `-O3 -DNDEBUG` for the emulator and the generator | 2% slower in four runs of four. That program also crashed, on Zen 4 every time. GCC 12 had not aligned the temporary in `*mask = Extract(*mask, left)`, which `-O2` happened to align. Such results now get variables of their own. |
| The registers lack huge pages | They have them. Huge pages for the heap gained 6% on the busy machine and 1% on quiet hosts. |
| [Applying several of a table's lists at once](trials/lists-put-by.patch), while its rows are in the cache | Four lists gained nothing in the storm and cost 4% in the surge. Twelve cost 13%. |
| Reading for all tables before counting in any | No gain. |
| Prefetching trie entries and leases a fixed distance ahead, packets before they are read or written, or rows less far ahead | No gain, or up to 3% slower. |
| Listing a mask's bits with `vpcompressb` | No gain. |
| One lookup of pins and classes for the three busy tables | Estimated from the profile at 5% in the storm and 8% in a surge. Not built. |
| Workers that begin a slice without the role's thread | Not built. Digests need a moment without workers every 30 to 60 ms, and the role must end it. It would mostly beat our benchmark's thief, which runs inside the machine. |

## What stands in the way

On Zen 4 the same single thread takes 28 ns a packet in one second and 60 in another, and every part of its profile slows alike. That looks like another tenant on the same core, though the guest cannot see it.
No function has over an eighth of the time: finding slots has 12%, counting 14%, the generator 22%, reading operands 7% and address classes 5%.
So 39 ns needs a host with whole cores, or plans with fewer updates.
