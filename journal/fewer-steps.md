# Fewer steps for a packet

After [narrow rows](narrow-rows.md), a packet still cost 83 ns on the shared hosts. The aim was 2.5 times less CPU than release 0.7.0, and 2 times with AVX2 only.
**On one thread that was missed: it is 1.9 to 2.2 times on Zen 5, and 1.7 with AVX2.** The larger part of the hosts' cost lay [between the threads](switch-on-one-shared-host.md).

## Against 0.7.0

`switch_bench`, with the generator, unpaced, seed 1, and no answers checked. These are millions of packets a CPU-second, for three alternate runs. The new commit is 43027a54, with its own plans.

| machine | scenario, threads, windows, switch, first window | 51243532 | new | ratio |
|---|---|---|---|---|
| Zen 5, busy | `kestrel-calm 1 6` | 22.2, 18.7, 21.7 | 37.8, 36.9, 42.0 | 1.9 |
| | `kestrel-surge 1 1 96 7` | 11.9, 11.9, 10.1 | 23.7, 25.2, 23.9 | 2.1 |
| | `kestrel-ops 1 3` | 6.9, 7.3, 7.3 | 14.2, 15.7, 17.1 | 2.2 |
| AVX2 only, six runs at once | `kestrel-calm 1 3` | 12.3, 14.4, 12.1 | 21.7, 22.7, 23.6 | 1.8 |
| | `kestrel-calm 4 3` | 10.0, 9.8, 8.8 | 15.1, 16.1, 17.8 | 1.7 |
| | `kestrel-surge 1 1 96 7` | 9.2, 9.5, 8.9 | 15.4, 15.5, 15.1 | 1.7 |
| | `kestrel-surge 8 1 96 7` | 4.3, 4.8, 3.8 | 10.5, 11.3, 11.8 | 2.6 |
| | `kestrel-ops 1 2` | 5.4, 5.8, 5.1 | 10.0, 10.6, 9.8 | 1.9 |
| | `kestrel-1000-wide 1 3 5` | 10.0, 10.3, 10.0 | 14.2, 13.8, 14.6 | 1.4 |

Eight threads carried 82 to 93 million packets a second there, against 20 to 29.

A replay of 9 million captured packets through the stock queries took 2.8 to 3.2 CPU seconds in all, against 3.2 for 0.7.0. A live switch on a veth pair, at 300,000 packets a second, took 299 and 343 ns a packet against 321 and 377, and counted all.
So neither gained much, and most of their time lies outside the pipeline.

## What a packet does

These are for each packet of `kestrel-storm` and `kestrel-surge` at 4813ff13, with each view's largest keys pinned. The timers add about 1 ns.

| tables | updates, storm | ns | updates, surge | ns |
|---|---|---|---|---|
| bytes by destination | 0.85 | 5.3 | 0.95 | 5.6 |
| the same, to web ports | 0.48 | 3.4 | 0.86 | 5.1 |
| ACKs by destination | 0.43 | 3.1 | 0.11 | 1.3 |
| SYNs by destination | 0.01 | 1.0 | 0.73 | 9.3 |
| the two by /24 | 0.10 | 2.6 | 1.48 | 16.1 |
| the 36 others | 0.04 | 6.5 | 0.08 | 7.9 |
| tests and address classes | | 7.5 | | 8 |
| the generator | | 9 | | 8 |

An update took four lookups besides its row: a route, a region, a displacement and a pin's entry. A fifth of the storm's found a pin, and 3% went on to the key slots.
The 36 quiet tables cost more than the busiest, as each paid for every batch. A real switch under `bench/one_switch.py` had as flat a profile, with no part over a tenth.

## What each step gained

Builds shared one core at the same time, so each also suffered the others' cache misses. Gains are of the whole CPU time, from one run of three windows. Under 2% is noise.

| step | storm | surge | storm, AVX2 | ops |
|---|---|---|---|---|
| Batches of 2,048 packets in place of 512 | 10% | 9% | 10% | 6% |
| A table that routes every packet finds its cells by class, with no route; columns are squeezed together | 4% | 7% | 3% | 5% |
| Tests run on 512 packets at a time, with fewer instructions | 2% | 0 | 0 | 0 |
| Keys of two, four and five words are counted in vectors, and leases use conditional moves | 0 | 3% | 0 | 19% |
| The generator prefetches its next flows (by its share of the profile) | 1% | 0 | 1% | |

A table with a key for each region is now added up in bare counters, which was not timed. It had been 45% of the counting in `kestrel-customers`.

A generator's lane makes large batches only if it has over 1,024 in a window, so slow switches wait no longer for their packets, and the small scenarios keep their order. At full size the order inside a window changed, and the packets did not.
A digest of every view's list and summary stayed the same for 12 windows of one switch of `small-surge` and of `small-hostile`. In the storm it equals the old one if batches are cut to 512, and no step after the first changed it in any of the four columns.

## What failed, and wrong guesses

| idea | outcome |
|---|---|
| Merging the three busy tables into one with more measures | Estimated only. They have different regions and vote by different measures, so it would save under a tenth, and an ACK flood would have to win its cell by bytes. |
| A cache from destination to slots | Estimated only. With 100,000 interleaved flows, a fifth of a slice's packets are their flow's first, and a miss must place the key in every table. |
| One lookup of pins and classes for all tables of a key | Estimated at 2% in calm and 8% in a surge. It is the best that is left. |
| Batches of 4,096 | No gain on one thread, and about a tenth on four or eight, for twice the memory. |
| The working set is the limit | An eighth of the cells made it no faster, and a batch that is counted five times over costs at most a seventh less. Rows do need their prefetch, which is worth 12%. |
| The generator's scattered writes are slow | Writing in order, in whole lines, or to 64 places gained nothing. So a batch in columns was not built. |
| [Fetching cold rings while hot ones are written](trials/cold-rings.patch) | No gain. The misses were in the lists of flows that had been made ahead. |
| [Walking a trie in place](trials/trie-in-place.patch) while many addresses are at nodes | No gain. |
| [Lookups by blended broadcasts](trials/blended-lookups.patch) | A fifth quicker alone, and 0.6% of the whole. |
| Listing a mask's bits four at a time | No gain. GCC first turned it into branches, which cost 3%. |
| The hosts forbid loads to pass stores | They do not. |

## What stands in the way

Finding slots and counting are each about an eighth to a sixth of the time, the generator a fifth, and tests and classes a sixth. Each is 15 to 40 instructions for an item, mostly scalar lookups that cost 0.3 to 0.7 ns each.
With AVX2 the tests are twice as dear. Another third would need fewer updates, which is a choice of the queries' plans, or a generator that is not counted.
