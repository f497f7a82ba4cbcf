# Draws for crowded distinct views

## Problem

With ample tuples, `kestrel-1000-wide` asked for 33.1 million a window, against a budget of 30. Customers' `superspreader` took 15.5 million
and had no rows. Its mean cell holds up to a whole threshold, so a run listed every cell at every switch, and then fetched the spills of most.
A model said that drawing pairs at random would take all leading tables from 31.1 to 19.0 million, and that 8.4 of that saving was in those queries.

## Design

A switch sends the held pairs whose secret hash is under a limit. A key with more than T elements would have many of them, so one with few is cleared, by the
[bound of all samples](sampling-bound.md). No hit at all proves T only if the draw has 62 pairs for each T. So a draw costs at least 62 tuples for each threshold's worth of pairs,
whatever the cells and the number of switches. A scan costs about a tenth of the number of switches for the same. So draws win with 1,000 switches, or where cells are crowded, and not in a calm network of 200.

These rules keep `exact` as honest as it is for sampled counts:

- Only a distinct count that the query never outputs is drawn. Plain counts, and distinct counts with values, stay certain.
- A draw only clears keys. It gives no value and no lower bound.
- Limits are fixed steps of a quarter of a halving, and nested. Whole halvings would waste a quarter of the tuples, by arithmetic.
- A draw that is cut off proves nothing. Answers come in the order of the hash, so one number says where to go on, and no record counts twice.
- An entry that lost a spill is reported with its register's total, which counts for each of its keys. The agent sends no sum of spills.

`DrawingTrial` in the property tests puts keys at T and T + 1 in crowded cells. It fails at seed 6 if losses are ignored, and at seed 10 if a draw that was cut off counts as finished.

## Measured

The product's runs, with ample tuples, on recorded windows of `kestrel-1000-wide`, seed 601, at the full rate. Thousands of tuples in the second window. Answers were not checked here.

| queries | without draws | with |
|---|---|---|
| customers' `superspreader`, 120, of which 21 are coarse | 10,211 | 4,431 to 4,706, with 8 to 20 hits and before draws of keys |
| network-wide `superspreader`, 5 | 810 | 467 to 486 |
| network-wide `many_source_ddos`, 5 | 1,179 | 282 to 296 |
| network-wide `suddenly_popular`, 5 | 178 | 48 to 61 |
| network-wide `slow_connections`, 5 | 386 | 291 to 360 |
| customers' `many_source_ddos`, 120 | 327 | 264 |

The other ranges are for 8 to 16 hits. With their true thresholds, 18 of the 21 coarse queries are exact, and all 120 take 7,550.

It takes no registers, spills or work in the pipeline.

| choice | numbers |
|---|---|
| Hits that a cleared key may have: 8, 16 or 20 | The tuples were within 4%. With 8 there were 40% more request items than with 16, as more keys need a question. We took 12. |
| Reading the keys that a draw leaves, or drawing them four times as densely | `superspreader_991` took 268,000 with readings, and 168,000 with a second draw and 16 hits. |
| A draw of a key before fetching its sample | A small cache lets repeats lift a benign key over the bound. The network-wide `many_source_ddos` then fetched 534,000 spills, and now 120,000. |
| Choosing by a Poisson guess of the scan alone | It guesses low, as pairs are lumpy, and network-wide queries went back to scanning in their second window. So a run also remembers what each way last took. |

## Not built

- **Counting only what an entry lost,** and not its total. Two `slow_connections` queries with 29 thresholds in a cell lose 5% of their spills, and stay degraded either way.
  It would help tables of four cells, where one lost spill spoils the draw.
- **Letting the agent leave out a cell if no key has more held spills than the cutoff.** That is certain, and would cut the 145,000 entries a window that `superspreader` lists at 200 switches.
  But the silence would tell a bound on a sum of mirrored packets, which is too near to what the agent must not do.

So the tuples of a calm window at 200 switches are as they were. A threshold under the number of switches cannot be cheap: a key with one pair at each switch shows at none.

## Details as built in c54366f8

### Distinct counts

The same hash clears crowded cells. In a *draw*, every switch sends the pairs whose hash is under a limit, about 100 for each threshold's worth.
A key with few of them is under the threshold, by the same bound, and the others are drawn more densely or read. A cell that lost a spill counts in full for each of its keys.
A run draws from the cells that no reading can clear, or from the whole table if that is cheaper than a scan, as it often is with 1,000 switches.
