# A round as one object, and fewer rounds

## The problem

With 1,000 switches, the stream nodes took 246 CPU-seconds a window on many hosts, against a target of 60. The slowest 1% of results took three or four rounds, and a round waited up to 0.2 s for its stragglers.

## Method

All figures are from [the rig](rig.md), on virtual time, with recorded plans, on a machine that had two runnable threads for each core. **Their answers were not checked,** and the changes were tuned on the same recordings. The simulator and the property tests check answers. So did one run of the final code on real processes, with 100 switches, 64 queries, 10 million packets a second and seed 8301: all 382 results were exact and right.

| name | switches | queries | stream nodes | million tuples a second | billion packets a second | seed |
|---|---|---|---|---|---|---|
| storm | 200 | 500 | 64 | 2 | 4 | 8101 |
| an eighth of `tier1-1000` | 1,000 | 250 | 8 | 1.25 | 1 | 8102 |
| a sixteenth of `tier1-2000` | 2,000 | 125 | 8 | 2.5 | 1 | 8103 |
| 5,000 switches | 5,000 | 64 | 4 | 3.125 | 0.5 | 8103 |

A node of the smaller networks has as many queries and tuples as one of the whole. But the packet rate is lower, and the registers and the switches' agents serve fewer queries, which flatters. Times are milliseconds from the close until a result is computed.

## The CPU

The profile of the eighth was flat, and mostly waited for memory. Taking answers into the ledger was 22%, sending pulls 19%, building rounds 12%, pricing them 11%, and passing reports on 7%.

- **A round is one object,** with its requests side by side. Before, each was a shared object with a callback of its own.
- **A run takes its answers in together,** at the start of its next step. Its records are then in the cache, and a heavy run's answers go to another thread with that step. Before, each report passed through all the runs on the node's own thread, so light results waited for heavy ones.
- **Heavy steps have three threads,** where they had one.
- **A run looks only at its open questions,** and the links are walked only while most owe an answer. A slow switch used to cause several walks over all switches, for each run in each step.

Old and new ran side by side, twice, for four windows with CPU time charged. The times are of the last two windows. The changes were not measured one by one.

| the eighth | before | after |
|---|---|---|
| the stream nodes' CPU without sockets, with the start and seven idle windows, s | 36.5; 39.0 | 26.0; 27.8 |
| p50 | 547; 576 | 269; 260 |
| p99 | 1,734; 1,957 | 1,336; 1,469 |
| exact, % | 99.6 | 99.6 |
| thousand pulls | 385; 380 | 432; 425 |

Eight times that is about 54 s a window, where it was 76. Sockets add about 17 s, at the rig's 9.5 µs a message, and the full packet rate has more tuples. **So the target of 60 s is probably missed.** A tuple takes about 6 µs, and most of that is still in the ledger and in the probes of watched keys, each of which is copied for every switch.

## Rounds

**A wrong guess: that the median result takes a second round.** In the storm, 78% take one, and 18% two. The 1.7 rounds on many hosts probably came from catching up with a slow switch. The median's 115 ms are the flight and the switches' reading of their registers.

The slowest results were joins with a distinct count, such as `carpet_bombing`. Each row below adds one change, over three windows of the storm.

| change | results with six rounds or more | p97 | p99 | the slowest | thousand pulls |
|---|---|---|---|---|---|
| before, over four windows | 8 | 318 | 426 | 924 | |
| Sweeps overlap. | 7 | 305 | 420 | 865 | 256 |
| A divided run lowers its leader's cutoffs at once. It used to count the follower's elements first, for keys that the cutoffs then ruled out. | 5 | 289 | 402 | 865 | 243 |
| After two narrow fetches of a key's elements, all switches are asked. It used to ask 1, 4, 16, 64 and 256. | 0 | 289 | 400 | 865 | 243 |
| Spare credit goes to a pull in proportion to its size, if that is more than an even part. An answer that outgrows its credit costs a round trip. | 0 | 280 | 400 | 720 | 241 |

A **sweep** takes the new rounds of all runs to the switches. It used to wait until the last one's answers had paused for 60 ms, except for runs that were catching up. Now it waits for them at most 20 to 80 ms, the longer the fuller the share is, and that exception is gone.
All the changes together cost 9 to 19% more reports in `small-surge` and `small-hostile`. On seeds 8201 and 8202, their exact results changed by +1, −3, −3 and 0, of 1,994 each, and their rows by +0.2, 0, −4.3 and +2.5%.

### The wait for stragglers

Going on 20 or 60 ms after the last answer, with 1% of the storm's switches late, gained next to nothing. A result with two rounds ends one round after the late answer in either case. So the wait of 0.2 s stays.

| late by | mean and p99, waiting 0.2 s | 60 ms | 20 ms |
|---|---|---|---|
| 0.1 s | 226; 460 | 225; 440 | 220; 480 |
| 0.25 s | 369; 585 | 371; 625 | 369; 574 |
| 2.4 s | 2,622; 2,780 | 2,623; 2,780 | 2,622; 2,780 |

### Why draws do not serve the dear queries

In the eighth, the dearest were one sum of bytes and the `superspreader` queries with thresholds from 100 to 900. The larger of those do draw. But a draw must take about 110 pairs for each threshold's worth, to keep its chance of error under 10⁻¹⁶.
So it takes over half of all pairs at a threshold of 174, and at 100 there is none. A scan is no better, as a threshold below the number of switches leaves most of them a cutoff of 0.
Only a weaker guarantee would make draws much cheaper, and we did not weaken it. The sum's cutoff was two packets at each switch, and sums have no draws.

## 2,000 and 5,000 switches

Both had CPU time charged, and ran once. In the sixteenth, ten switches are 2 s late, and ten more are down from the third window.

| the sixteenth | waiting, 3.4 s | the roll call, 0.4 s |
|---|---|---|
| exact in the first two windows | 249 of 250 | 12 of 250 |
| naming only the switches that are down, in the next three | 375 of 375 | 6 of 375 |
| p50; p99 from the second window on | 2,225; 3,630 | 588; 2,287 |

So waiting stays the default. With 5,000 switches, 52, 60 and 64 of 64 results were exact in the first three windows, and the third had a p50 of 371 and a p99 of 2,997.
All but one of the misses were `deadline`, so time binds before the budget does. The busiest node took 1.4 times the mean CPU, and reports were 30% of the tuples. We infer that its own thread was the limit, as a sweep takes 95 ms in sockets alone.

## Set aside

- **Sending only the pins that have changed.** Packing pins is 2 to 4% of the CPU. A switch that restarts or misses a message would lack pins for up to two more windows.
- **Not sending first questions again.** All packing of questions is about 5%, and requests are under 3 MB a second at a node.
- **Placing parts on nodes with less load.** With limits of two thirds or half of a share, p99 went from 400 to 380 or 400, and the median rose by 1 or 2 ms.
- **One narrow fetch in place of two** gained nothing more, and **sweeps always 20 ms apart** gained 20 ms at p99. Neither was tried in a surge.
- **Keeping freed memory** was not tried. Page faults and giving pages back are a tenth of the profile.
