# A top list in parts

## Problem

At full size, no top list of `kestrel-ops` was ever exact for long, and together they took most of the idle budget.

Each part looked for its own few largest rows: its share of k, plus three standard deviations. With 64 parts that is 7 rows
each, so the parts together read the top 448 exactly, at under half of the 100th value. Cells were not sized for that bound, so
parts grew dearer and were divided again. The log showed a bound of 96 million where the 100th value was about twice that.

## Options

| option | outcome |
|---|---|
| Each part finds its own largest rows | The old way. Dearer with every part. |
| Do not divide a top list | Not built. It needs 130,000 tuples or more, and one node takes about 80,000 in time. |
| One floor for all parts, a little under the last window's k-th value | Chosen. A part is then a plain threshold query, whose price does not depend on the division. |

The floor is lower by 0.7 / √k, and by half at most. The owner stands one unknown row for all that is under it, so a floor that was too high gives
a degraded result and never a wrong one. The parts then run again under a lower one.

## Measured

| `top 100` destinations, seed 502 | exact | tuples a window |
|---|---|---|
| before: all of `kestrel-ops`, 200 million packets a second | 0 of 8 | 580,000 to 710,000 |
| after: four top lists alone, 400 million, a tenth of the registers | 6 of 7 | 186,000 to 222,000 |

The two runs differ in more than the change. In the second, `top_sources` and `top_source_networks` were exact in 7 of 7. In all of
`kestrel-ops` at the full rate, on seed 503, all three were exact in the four windows that ran. Answers were not compared with the reference in these runs.

The floor of any answer is 20,000 tuples for the values. The rest lists entries over their cutoffs: a key's four home switches
list it from about 3% of the k-th value on.

## What is left

- A key that enters the list from nowhere is not pinned, so its first window is not exact. That is about one window in 20 for the top 100 destinations.
- `top_udp_ports` stays coarse. Six ports are large, and places 7 to 10 go to ephemeral ports of 42 to 48 MB, different ones each window.
  Telling those apart needs a counter for every port, and by a rough estimate millions of tuples.
