# A cheaper pipeline

At full size the switches took 388 of 400 busy cores, at 97 ns a packet against an estimated roofline of 12 to 18. Profiles showed scattered loads as the limit, and not the interpreter.
The aim was 2.5 times less CPU for a whole switch, and 2 times with AVX2 only. **That was missed.**

## What changed

| step | what it does |
|---|---|
| Narrow rows | A slot has 32 bytes, and a vector counts 16 updates in the order of their packets. Its records go through the leases in columns. A perfect hash finds pins. |
| Readers | A table's few packets go straight to its waiting updates, and are cut and hashed when those fill vectors. Samples are hashed before they are routed. One mask spares the tables of customers alone. |
| Flat scan | Tests run on lanes of 8 and 16 bits, and tables share their formulas' steps. Only the addresses that are still at a node go down a trie. |
| Rare packets | Up to five are read one by one. AVX-512 finds clashing lanes in one instruction. |
| Holding | 384 updates, and 256 records, wait for each other, so that their cache misses overlap. |

A prototype with raw intrinsics kept a second set of registers for the tables that suited it, and copied them into the first before a seal.
The product has one set, for every width and fold, and one scalar rule, `SlotRows::CountEach`, which the vectors must match.

## What each step gained

These are the pipeline's CPU nanoseconds for a packet, as the means of three rounds. In each round all builds shared one core at the same time, on a Zen 5 virtual machine with a load of about 80 on 32 cores. So trust the ratios, and not the times.
Each run had two windows or their first parts, and the second pinned the first one's largest keys. Each row includes those above it.

| build | calm | surge | 1000-wide | calm, AVX2 | surge, AVX2 | 1000-wide, AVX2 |
|---|---|---|---|---|---|---|
| 0.7.0's pipeline | 44.9 | 78.3 | 83.7 | 54.8 | 96.5 | 89.6 |
| Narrow rows | 38.5 | 62.4 | 70.1 | 46.6 | 77.7 | 73.8 |
| Readers | 38.8 | 59.3 | 67.2 | 47.0 | 73.0 | 71.7 |
| Flat scan, and the merging `Compress` | 36.8 | 57.2 | 66.0 | 45.1 | 69.6 | 69.3 |
| Rare packets | 35.6 | 51.5 | 60.2 | 42.1 | 67.2 | 65.0 |
| Holding | 30.9 | 50.6 | 61.0 | 39.8 | 65.8 | 62.8 |
| Clashes one by one, prefetches, waiting for a whole step, and the new generator beside it | 28.7 | 51.3 | 52.3 | 36.6 | 63.8 | 58.9 |
| The prototype | 26.3 | 44.3 | 48.8 | | | |
| **0.7.0 over the last build, with the generator** | **1.56** | **1.58** | **1.60** | **1.50** | **1.51** | **1.49** |

**An idle EPYC that really lacks AVX-512 gained less.** `switch_bench` ran whole windows there, three times for each commit and alternately, with seven runs at once on separate cores.

| millions of packets a CPU-second | 51243532 | a2f88cf3 |
|---|---|---|
| `kestrel-calm 1 2` | 13.4 to 16.5 | 13.7 to 22.3 |
| `kestrel-surge 1 1 96 7` | 9.0 to 9.5 | 11.1 to 11.8 |
| `kestrel-1000-wide 1 2 5` | 8.2 to 10.4 | 10.4 to 13.9 |

That is about 1.25 times. Why is not known, as that machine was not profiled. The thresholds between reading by columns and by packets were estimated, and not tuned on any CPU.

## The prototype's gaps

| gap | now | test |
|---|---|---|
| It aborted if no displacement seated a bucket. | Such a bucket goes to a hash map, and the table's unpinned updates are then looked up one by one. | `PinIndex.KeysThatNoPerfectHashCanPartAreStillPinned` builds IPv6 keys with one 64-bit hash. |
| Counts had 31 bits, and values 20. | Any counter carries over to a map. A vector with such a lane is counted one by one. | `SlotRows.ASlotCountsBillionsOfPackets`, `LargeSumsSurviveOustingAndKeySlots` |
| It took the pair of all ones for an empty key slot. | A slot also holds one more than its region's number. | `SlotRows.NoPairIsTakenForAnEmptyKeySlot` |

With the pool off, a digest of every sealed table equalled that of 0.7.0's scalar kernel, on two windows each of `kestrel-calm`, `-surge`, `-1000-wide` and `-ops`.
That held for every table after the first step. Later steps change only the draws of the thinned tables, and whether a prefix row that no packet reached is empty or all zeros.

## Where the digests of early alerts go

A digest is wanted when a named key's count passes another step. `CountVector` already has a mask of *rare* lanes, which sends a vector to `CountEach`.
A lane whose named count changes above the step's bit is one more term of that mask, at two instructions a vector. The digest itself is then written once, in `CountEach`, beside the test for a carry, and a step that is a power of two needs no more state.
Only a table's owner runs that code, so the digests can go in a plain list of the `TableState`, through its meter.
Three other places count by name, and need the same test: `SlotRows::AddToOwnSlot` (whose tallies arrive only at a flush), `KeySlots::Add` and `NetClaims::CountIn`.

## What failed, and wrong guesses

- **Ending a vector at its first clash** needs no branch, but a table with few busy slots then keeps falling back to the scalar loop. The later lanes now follow one by one, which by itself gained 0 to 2%.
- **Holding records seemed useless,** as 384 updates should make enough. But most tables make a few, and each list pays for three ways of leases. Holding was the largest late gain in calm.
- **Highway's `Compress`** zeroes the other lanes, and on Zen 5 that form is known to wait for its register's last value. It stood out in profiles, so the merging form replaced it, but that was not timed alone.
- **The union of all routed tables as a chain of steps** made 76 dependent stores and loads, which cost more than the rest of the formulas.
- **A trie of 16-bit entries** ([the patch](trials/short-trie.patch)) saved about 1% in calm and nothing in the surge. Prefetching the 32-bit entries saved a quarter of the walk.
- **Huge pages for the heap** made no difference.
- **Unlocked meters** were not built. They gained at most 1% in the prototype, and only spills reach a meter.
- **GCC 12 does not align the room for a discarded result** of an over-aligned type. A test crashed on that, so `PacketMask` is `[[nodiscard]]`.

## What stands in the way

On Zen 5 in calm, a fifth of the pipeline reads operands, and a third of that is lookups of routes that miss the nearest cache. A sixth finds cells and pins, with three lookups for each update, and a fifth counts.
No other part has over a tenth. Misses seem only to move from one part to the next, so each smaller structure gains 1 to 3%.
Next would be one matrix of routes by class for all rare tables, and a route that holds its region's cells. Larger gains need fewer updates for each packet, or larger batches.

## Building a window's tables

The foci of seven windows with 2,000 queries, about 1,600 with 40,000 pins in each, were recorded on a rig of eight switches and replayed.
`Prepare` took 75 to 110 ms, and now takes 40 to 70, for the same entries. It had ranked and routed every wanted pin twice, copied the keys each time, and counted nets in a tree.
The aim of 30 ms was missed. Applying only what changed was not built: nearly every tap asks again in every window, and the order of its pins decides who gets room, so nearly every table changes.
That needs stream nodes to send only changes, and ranks that do not shift with each request. `Install` takes 10 ms more. Memory was not measured.
