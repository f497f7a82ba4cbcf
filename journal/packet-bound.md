# Bounding a distinct count by the key's packets

## Problem

A sample cannot clear a key that has over four fifths of its threshold. In `kestrel-hostile` the victims' rates spread over a factor of 30, so many lie there.
A spoofed flood has a new source in each packet: the median victim's packets are within 0.003% of its SYNs. A model gave 1.6 points of the exact share for using them as an upper bound.

## Options

| option | cost | outcome |
|---|---|---|
| A second counter for each pin of the distinct table | Every packet would need a pin lookup, where now only sampled ones do. | Not built. |
| A count table of the query's own | Registers, units and pins for each of some 60 queries. | Not built. |
| Reading any view of the program that counts all the key's packets | A tuple a switch for each key in the band. No registers, spills or work in the pipeline. | Chosen. It needs such a view, as a network-wide count of bytes by host gives. |

The view must have the same keys, match every packet that the distinct table does, need no field that a packet may lack, and route by the key. A switch that answers as partial gives no bound.
`DrawingTrial` has tables that break the second, third and fourth of these, and fails at seed 1 if any count will do.

## Measured

`kestrel-hostile`, seed 601, 200 switches at an eighth of the rate, recorded windows and ample tuples. In the surge's first window, with [the pool of samples](sample-pool.md),
customers' `many_source_ddos` had 17 degraded results when a reading counted with all of its cell's rest. It had 12 to 13 when a whole cell's rest was left out for a key with no spills.
The cap on samples changed in the same step, so **the bound's gain alone is not measured.**

Our first measurement said that the keys in doubt fell from 121 to 52, and from 1,001 to 16 network-wide. That was wrong. To save memory, the measuring program had left out the tables that
the chosen queries did not read, and an empty table clears every key. In truth a victim that is not pinned, in a cell that is not whole, is seldom cleared, as its cell's other traffic is about a threshold.
