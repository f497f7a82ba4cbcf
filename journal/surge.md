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

A network-wide one is still out of reach. The 10⁻¹⁵ bound needs about 360 samples for a key at twice its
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
  cells, and it names 1,500 to 3,600 in the first six windows. That is still the largest miss.
- Customers' `carpet_bombing` reports lost their spills to flooded regions of the same table. Theirs are now reserved.
  Calm on this seed was 97.7% exact over non-empty answers at 80be6fb, with such a report as its worst query at 60%.
  At 4e3dea2 it is 98.5%, but the worst query, now a sum of bytes, is at 55%.

## Entries that cover all keys

`superspreader` is keyed by source, and the sources are spoofed. A customer's gets millions of new pairs
against a threshold of a few hundred, so every cell is over it, and no prefix of sources can be cleared.
Splitting `{}` into two halves would meet the target and tell users nothing, so we did not.

One design could help from the third window: skip the pairs whose destination is a known victim, and add
the number of victims to each upper bound, as `port_scan` does with common ports. It was not built.
