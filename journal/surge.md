# Naming a surge's victims

## Problem

A surge makes 4,000 keys true at once in each network-wide query that it touches. The small surge named
10 to 35% of its attack rows, against a target of 99%. One node answered each query, and reading 4,000
keys at 200 switches is 800,000 tuples against the 62,500 that a node has for a window.

We thought that dividing the run among nodes was the whole cure. It was one of five.

## Method

`tuples_bench` on the Kestrel network and its 500 queries at a fortieth of the rate, seed 3. Thresholds
scale with the traffic, so cells and tuples bind as at full size. Each victim gets 58,800 SYNs. We added
network-wide queries with hard thresholds, and counted the rows named in the surge's first window.

| step | `new_tcp`, at 2× | `syn_flood`, at 4× | `incomplete_flows`, at 4× | tuples for each query |
|---|---|---|---|---|
| divided in 14 to 16 parts | 1,989 | 1,081 | 612 | 730,000 to 990,000 |
| cells by live /24s, and four votes for the incumbent | 3,606 | 188 | 123 | about 1,000,000 |
| names first, in 8 parts | 3,625 | 0 | 0 | 520,000 |
| the follower's slack fixed | 3,584 | 2,484 | 746 | 260,000 to 520,000 |
| room for a follower to answer one probe in 4, in 12 parts | | 3,976 | 2,255 | 320,000; 760,000 |
| 4,096 follower cells by live /24s | | 3,988 | 3,991 | 230,000; 170,000 |

From the third window, with pins, `new_tcp` names all 4,000 for 130,000 tuples.

## What each step was for

**Cells went where the traffic was, and victims are where the networks are.** Ten regions held nine
tenths of the live /24s and about one cell for each victim, although the table had 36,000. Half the
victims shared a cell.

**Two victims in a cell had no name between them.** With one vote a packet, equal rivals oust each other
all the time, and the count under the name starts again each time. With four votes for the incumbent,
whichever comes first keeps the seat at that switch, so each is counted whole at about half the switches.
We first gave four votes in every table. The replanning test then failed for a sum of bytes: a large new
flow could not oust a small one, and its spills overran the meter. Sums keep one vote.

**Names first.** Twenty switches see two thirds of the surge, so 20 tuples name a key where 200 would
make it exact. Parts that aimed at exactness spent everything and named little.

**A follower's tightening had never worked.** Its slack was the bound less an upper bound that had
saturated, plus 200 saturated parts, so the cutoffs were huge and proved nothing. Nothing was wrong, only
dear, so no test saw it. The aim was also a fixed quarter of the leader's count, which cannot prove
`opened > 5 * closed`. It now comes from evaluating the query.

## Rivals

| option | why not |
|---|---|
| Hand the whole query to an idle node | It has no more budget than the owner. |
| Relay nodes that add up readings | Every key is still read at every switch: 800,000 tuples a query. |
| Merge the parts' finished results | Regions nest, so one part's wide entry can cover another's exact row and break its bounds. Parts return rows within bounds, and the owner renders them once. |
| Another hash at each switch | Collisions would differ by switch, but a cell's silence could no longer be added up. |

None of these was built.

## Distinct counts

The surge spent a distinct table's meter early in each window, so most customers' `many_source_ddos`
and `suddenly_popular` runs fetched 30,000 to 60,000 tuples and named nothing. With a reserve for a sample
eight times thinner, the ones at twice their threshold name nearly all their victims, for about half that.

A network-wide one was out of reach until [trawls](#trawls). The 10⁻¹⁵ bound needs about 360 samples for a key at twice its
threshold, which is 1.4 million tuples for 4,000 keys before any are wasted. At three times the threshold,
24 parts named 991 of the 4,000 with 1.5 million tuples.

## In the cluster

Real processes on the same network at a fortieth of the rate, 12 windows with six of surge, at first named 67% of
the rows at twice the threshold. Two things that one process had not shown:

- **Replanning fed the surge.** Four windows in, a hundred queries' wants grew fiftyfold and took the others' spare
  room, and `syn_flood` fell from 3,997 rows to 401. Growth that costs others room is now cut to double.
- **A steady report split itself** in every calm window, as a round's price is only the most that it can cost. That
  doubled its tuples, and its parts had no reservation. A split must now gain twice what is spent and left.

The next run named 97.8%. Three more, with further changes, named 90.6, 93.7 and 95.8%; the first two of those
were the same build. Which peers are busy varies from run to run, and a part that waits for budget loses a second.

## At full size

Seed 201 on commit 80be6fb named 71.0%, and the queries that the surge misses were 91.1% exact. We then made two
changes, so the second run of that seed, at 88.4% and 99.4%, is not a fresh one.

- The planner had less spare room than in our trials, and `syn_flood`'s follower got 1.6 million segments a cell,
  against the 785,000 that a victim may have. It named 108 to 1,302 of 4,000. A busy follower now gets five times the
  cells, and it names 1,500 to 3,600 in the first six windows. That was still the largest miss.
- Customers' `carpet_bombing` reports lost their spills to flooded regions of the same table. Theirs are now reserved.
  Calm on this seed was 97.7% exact over non-empty answers at 80be6fb, with such a report as its worst query at 60%.
  At 4e3dea2 it is 98.5%, but the worst query, now a sum of bytes, is at 55%.

## The last tenth

We blamed `syn_flood`'s follower for most of the 11.6%, and planned more cells or pins for it. The full-size
results said otherwise. In the first nine windows nearly every unnamed victim had no upper bound at all: its
part had run out. A third of the nodes had taken in under 30,000 tuples of a possible 90,000.

Trials were again at a fortieth of the rate. There `syn_flood` named all 4,000, as the planner had more spare
room, so we cut the registers by 40 to 50% to get plans like the full-size ones.

| cause | change |
|---|---|
| Owners scout at the same moment, and all chose the same idle peers: five parts on some, none on others. | Room is compared more coarsely, and a peer declines a third part. |
| A follower's probes booked 24,000 tuples to use 340. Where a switch's answers were cut off twice, the key was read at all 200. | They book for one answer in 16, and resume only at the switches that were cut off. |
| A skim guessed that the reserve held a whole sample. When it did not, the retry cost four times as much. | A reading says how many spills lie in the reserve's sample. |
| Doubling each plan was still enough to starve the follower: from the fifth window it fell from 6,900 cells in use to 2,300, and from 3,998 rows to 2,274. | In a surge, queries grow only into free room. It then named 3,991 or more in seven windows of eight, and 3,353 in the other. |

### Trawls

About one seed in three should draw a network-wide `many_source_ddos` that the surge passes twice over. Listing and
reading a key cost 220 tuples before its proof began, and the reserve held only half of what a hot switch saw.

Spills carry their keys, so neither step is needed. With a reserve 16 times thinner in place of 8, and up to 40 parts,
one process named 3,895 of 4,000 at 3.2 times the threshold for 920,000 tuples, and 3,371 at 2.2 times for 1.5
million. Real processes, which share their peers with other queries, named 3,748 and 2,470, where they had named
344 and 27. The thinner reserve has a price: once the meter is spent, it proves nothing under 1.7 to 2 times the threshold.

A customer's low threshold makes its region sample densely, and that would spend its reserve in the first moments
of a window. So the last third is kept for the table's thinnest sample.

The small surge cannot gain from this. Its 800 victims need at least 160,000 tuples, and a window has 120,000.

### Gleaning

`carpet_bombing` must find 65 hosts in a /24 where eight get nearly all the packets. Pinning the /24 did not help:
4,000 victims evicted each other from a small cache, and their repeats took every spill.

| option, with 500,000 destinations and about 170 true rows | named in the third window |
|---|---|
| a cache sized by live /24s, and a reserve for pairs that evict none | 32 |
| the same, with fetches that leave out known elements sooner | 86 |
| the same cache and reserve, and no readings: 1, 8, 64 and then all switches are asked for new elements | 164 |

The 170 is the full-size truth for that seed. We did not evaluate the trial's own.

## Entries that cover all keys

`superspreader` is keyed by source, and the sources are spoofed. A customer's gets millions of new pairs
against a threshold of a few hundred, so every cell is over it, and no prefix of sources can be cleared.
Each result had the same entry twice, and now has it once. That halves the count and tells users no more.

| option | why not |
|---|---|
| Split `{}` into two halves. | It would meet the target and tell users nothing. |
| Leave out each source's first pair at a switch. | That takes a filter of all sources seen: 1.3 million at a hot switch for one customer, and 15 customers were hit. |
| Skip destinations that repeat within the window, and add their number to each bound. | Pairs count until their victim is learned, and one victim lost to a collision adds about 230 to every cell. It also needs two more units for each table. |
| Skip known victims from the third window, as `port_scan` skips common ports. | Sound, and the most promising. Every answer must then say what its switch skipped, and the first two windows still cover all keys. |

The last was [built later](flooded-distinct-counts.md).

## Details as built in c54366f8

### A surge

A surge makes thousands of keys true at once, and reading each at every switch can exceed the whole budget. A run that cannot
afford that names keys first. It starts with the switches that see most of the surge, and stops asking about a row once the row is
certain. A distinct count at twice its threshold is proved from 200 to 400 samples. So its run lists three hot switches, guesses each key's count from their part of the surge, and samples the largest keys. A sample that is cut off proves nothing, so a round
asks for as many whole samples as its grant covers. If tuples are left, the run goes on to exact values.

## Details as built in 0.8.0

A surge puts thousands of keys into an answer at once, and reading each at every switch can exceed the whole budget. A run that cannot afford that names the victims first.
It starts with the switches that see most of the surge, and stops asking about a key once that key is certainly a row. If tuples are left, it goes on to exact values.
If a run cannot even name them all, the next ones take shares of the keys in turn before the largest, so that a smaller attack is named too.

To narrow what remains in doubt, the run reads the switches' counts by prefix. A prefix whose total is within the quiet bound holds no victim, so `affected` lists only the others.
The switches then count those more finely, and a flood that moves about inside a /24 is exact from then on.

Spoofed sources fill every cell of a table that is keyed by source, so that no source can be ruled out. But they aim at few destinations. The stream nodes find those, and the switches skip them until the flood ends.
