# One pool of samples, and a cap for each key

The pool and the cap have since been replaced by [one rule for all spills](spill-ranks.md).

## Problem

All figures are of `kestrel-hostile`, seed 601, 200 switches at an eighth of the rate, unless they say otherwise. A threshold has 2,048 to 4,096 samples at any rate, so the spills are about those of the full rate.

A hot switch wanted 1.1 million spills for the distinct sources of hosts, and held 107,000. The heaviest victims took each region's quota at once. Each region's reserve then kept a sample 16 times thinner,
but reserves were fixed: 63,000 lay unused in `slow_connections`, while customers' ran out. So victims at up to three times the threshold stayed unnamed, and no cell that two victims shared could be cleared.

## Design

- The reserves, a fifth of the spills as before, are now mostly one pool for the switch.
- The thin sample goes first. The meter counts it, so the agent knows when it is whole, and then a [draw](draws.md) clears a shared cell although most of its spills were lost.
- Half of the pool is open to denser samples, in regions that a scoped query reads. An entry spills 64 pairs of each of three nested samples. That applies only once the region's quota and pools are spent, so a calm window or a lone attack is not capped.

The modelled cap was a twelfth of the threshold's samples, and then the thin one. That suits 20 hot switches and one threshold. A cap for each sample also suits fewer switches, and readers whose thresholds differ.
It goes by the entry's total, so a victim that is not the incumbent is capped too.

## Measured

Customers' 30 `many_source_ddos` queries, with ample tuples: rows named, and degraded results.

| | the surge's first window | its second | most spills at a switch |
|---|---|---|---|
| before | 208; 22 | 264; 16 | 107,000 |
| a cap of 128 that halves with each quarter of the room | 241; 17 | 311; 12 | 163,000 |
| 128, halved once | 254; 13 | 330; 11 | 196,000 |
| 128 | 265; 12 | 303; 12 | 199,000 |
| **64** | 254; 13 | 329; 11 | 168,000 |

All but the first row have the [bound by packets](packet-bound.md), and the last three its better form. It clears keys and names none, so the rows are the pool's gain alone.
Customers' `suddenly_popular` went from 12 degraded results to none in the second window. The pool takes no registers, and no more of the budget of spills. Its cost in packets a second was not measured: it adds a hash for each new sampled pair.

We had expected a cap that adapts to the room to be best. But the heaviest victims come first, and take the generous part.

## What is left

- A victim at 1 to 1.4 times the threshold stays in doubt, and one such degrades its result. That is now the main cause in `kestrel-hostile`. It needs a denser sample for chosen keys, within one window.
- **`kestrel-mixed` is not helped.** At an eighth of the rate, 7 of customers' `many_source_ddos` and 2 `suddenly_popular` were degraded in each window. Its 20,000 reflectors repeat, the cache is far too small for them,
  and a hot switch wants 3 million spills and holds 150,000. Repeats then lift the upper bounds and fill the pool. A cache that favours the thin sample, and a draw of the keys in doubt, should cure both. Neither is built.
- A result that is keyed by source still has an entry that covers all keys, in each window in which the victims change. A draw would take 62 tuples for each threshold's worth of spoofed pairs, which is millions.
