# Bounds from sampled switches

**The problem.** A router that samples gives one packet in a thousand. Behind `PacketSource`, its samples would have counted as all the packets, in a result that said `exact`.

## Where samples become packets

| option | verdict |
|---|---|
| Send samples to the stream nodes. | 4 million a second at full size, which is twice the budget. |
| Give each packet a weight in the emulator. | It touches the packet path, which exact switches would pay for. |
| A reader for each rate, whose rows are joined by key. | A leaf with several readers has no leader, so it loses cutoffs, parts and triage. |
| The switch counts samples and multiplies its readings by the rate. One ledger adds them like any counts. | Chosen. The run needs no new way to ask, and whatever it infers from one view about another holds for the estimates too. |

The run steers by the estimates, under `Assume::kEstimates`. What leaves it, as rows, suspects, kept rows or a notice, is evaluated again with each key's sampled part widened. So nothing downstream can take an estimate for a bound.

Each answer says in its header that it is sampled, which costs a tuple for each ask. The plan could have said so for nothing, but then a switch whose own file was edited would have been read as exact.
Release 0.7.0 refuses a header with an unknown field, so it names such a switch as missing. The switch also refuses to start below level 3.

## The chance

The number of keys is not known, and an attacker chooses it. So a key with n of the N packets gets n/N of the chance, and N is itself bounded from the samples.
A key's exponent is ln(N / (n × chance)): 22.6 for a total, and about 33 for a key with a ten-thousandth of the traffic. The fixed 10⁻¹⁶ for each 2⁴⁰ packets of `fetch/sampling.h` would have been 69 − ln n.
A total's bounds are under 1.2 times as wide as the exact Poisson tails allow, from 30 samples up.

Sums need the most that one packet can add. The field's 65,535 would make the bounds of 1,000-byte packets eight times too wide, and 9,216 three times.
So a sum is bounded by the rung over the longest sample, 1,536 on most links, and packets that are longer still are bounded by their having had no sample.

With several rates, a sample is counted as often as makes up for its rate, and the bounds are those of the sparsest. Bounds for each rate apart would be narrower where one small router is much sparser than the rest. That was not built.

## Ruling keys out

An estimate just under the threshold proves nothing, so with the query's own quiet bound every result would have had an entry for all keys, and no alert could have been cleared.
The leader lowers its bound to the largest estimate that proves the threshold, and remembers that for the next window. Below a quarter of the threshold it does not try, as it would list nearly every sample.

A result with no key in doubt has an empty `affected`, and is `degraded` all the same. An entry for all keys would have said the same to old clients, but would have kept every alert open.

## Trials

At a chance of 0.1, over 30 keys with counts and sums, at most 10 of 100 windows may fail. A rate that is wrong by a fifth, either way, fails at least 9 of 10. The property trials pass on 2,500 seeds with one packet in 2 to 10, and the simulator on 60 seeds with every other switch sampled.

## The storm, half sampled

`kestrel-storm` with every other switch sampled, on 16 stream nodes with the whole budget, unpaced, seed 901, 20 windows. The packet rate was a twentieth, 2×10⁸ a second.
At 1 in 50 the switches then get as many samples as at full size and 1 in 1,000, and thresholds are as many samples. Distinct counts fare better than they would there. Of the results, 91% and 89% were checked, and none was wrong.

| | 1 in 50 | 1 in 1,000 |
|---|---|---|
| tuples a second; at the peak | 146,000; 602,000 | 123,000; 482,000 |
| attacks found, after their first packet | 5 of 6, in 2.5 to 5.2 s | 4 of 6, in 2.5 to 5.2 s |
| attacks missed | slow connections | that, and new TCP connections at under twice their threshold |
| attack rows named | 84% | 82% |

At 1 in 50 no result was throttled, and 13% had no key in doubt. The 31 exact results of each run are those of a first window that `previous` rules out, which read no switch.
The exact half of the switches gives much of each lower bound. Most results have a wide entry, as most of the 480 customers' thresholds are under 100 samples, or are of distinct counts.

## Details as built in 0.8.0

A sampled switch counts each sample once, and multiplies its readings by the rate. Every answer says so in its header, which older releases refuse to read.
A run adds those estimates up like any counts, and chooses its questions by them. Only then is each key's sum from the sampled switches turned into bounds, once for all of them.
An estimate just under the quiet bound proves nothing, so the run lowers that bound to the largest estimate that does.
