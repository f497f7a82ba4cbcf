# What `previous` takes from the last run

## Problem

In a surge's second window, the network-wide `suddenly_popular` took 2.8 million tuples to prove itself empty. It read and sampled each victim in both windows.

## Options

`kestrel-hostile`, seed 601, 200 switches at an eighth of the rate, recorded windows and ample tuples. Thousands of tuples in the surge's second window.

| | customers' 30 | network-wide |
|---|---|---|
| before | 183 | 1,806 |
| A run leaves its proved lower bounds to the next | 167 | 1,703 |
| And where a glance suggests that the earlier count rules the key out, one thin sample comes before any reading | 155 | 1,773 |
| Both, with [the pool of samples](sample-pool.md) and [the bound by packets](packet-bound.md) | 136 | 1,212 |

The first row's runs had one more window of hints, so the first gain is uncertain. Both changes stay.

We had guessed that reuse would save most of the cost. It cannot. A run that rules a key out by the last window proves nothing about its own, so only a victim's second window gains,
and only if the first one sampled it. The thin sample failed at first because the reserves had run out. The network-wide query is still dear, as the earlier counts of many victims are too near their threshold for a thin sample.

## Safety

Hints used to choose questions only, and now hold facts. They name their view and window. They are used only if the new run leaves no switch out of that window, as suspects are computed without the missing ones.
A node forgets its hints when the time is set back, as a window is then counted anew. The property tests did not catch a planted doubling of these bounds, since a bound is cut to the key's upper one. `DistinctCountsTest` checks when they are used.
