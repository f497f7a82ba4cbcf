# The stream node's CPU

A run blocks its node while it computes, and a result is due a second after its window closes.
`tuples_bench` on kestrel-storm at 4 million packets a second showed network-wide reports taking
1 to 2 s each, and `bench/peers.py` put bulk reads at a fifth to a half of Flink's rate. The aim was to
change the cost and leave the questions alone. All figures come from a machine with 35 to 150 runnable
threads on 32 cores, where the same binary's wall time varied twofold.

## Where the time went

The guess was the 30,000 tuples of a big run. Counting the asks showed up to 400,000 probes and 50,000
cell cutoffs as well, nearly all answered by silence. That costs no tuples, but each made a record of
about 100 bytes in two hash maps, and every round added them all up again. The rest was waiting for
memory: `std::deque` gave each record an allocation of its own, and an address of either version is
five words, one more than a key held in place.

Walking the routes for each run, another suspect, did not show in the profile.

## What was done

1. Silence is one number for each switch. Only cells that heard something are settled again. A scan of
   a whole view does not evaluate the query between rounds once it is past 20,000 tuples.
2. Records lie side by side, operators reuse their input's rows, and keys and mirrored fields are inline.
3. Records are prefetched while readings are absorbed and cells are settled.

| | before | 1 | 2 | 3 |
|---|---|---|---|---|
| heavy_hitters_bytes report, ms with 200 switches' answers | 2,129 | 400 | | 427 |
| the same, the node's CPU alone, ms in three windows | | 88-291 | | 73-183 |
| udp_amplification report, ms with answers | 943 | | | 131 |
| slowest run of kestrel-surge at 1 million packets a second, node's ms | | 870 | | 543 |
| sum of each switch's sums, million tuples a CPU-second | 0.11 | 0.24 | 0.31 | 0.42 |
| join of them | over 90 s | 0.18 | 0.29 | 0.35 |
| sum of mirrored packets | 1.77 | 2.44 | 2.84 | 2.51 |

After step 1 the storm's tuples and rounds were compared with those from before, and were the same. After
step 3 they differed by 13 in 225,000; a change to the planner's sizing had landed in between.

The aims of 100 ms a run and 5 million packets a CPU-second were missed. A big run's time is now spread
evenly over building, absorbing and settling probes, so the next gain is in asking fewer. For mirrored
packets about a third is decoding 184-byte spills, and a fifth is the kernel.

## What failed

- Prefetching the table of mirrored packets hashed each twice and gained nothing.
- A replay of 426 nearly empty windows takes 5 s or more, most of its CPU in etcd. Holding a node's results
  until its whole window was done made 1,756 transactions of 1,761: they were already committed together.
  With `GOMAXPROCS=2 GOGC=800` etcd used 7 s of CPU in place of 11, with no clear gain in wall time. Each
  window is a chain of round trips, a read of the cursors and then a commit at each of four nodes, so the
  gain would have to come from replaying several windows at once.
- Step 2 was pushed on test programs that had not been rebuilt, and broke the build of one for 7 minutes.

## After those steps

With 150 to 190 runnable threads, `bench/peers.py` did not finish in 500 s, so its four stream jobs were run
by hand, twice. In million tuples a CPU-second: mirrored packets 3.0-3.3 summed and 3.2-3.4 joined; each
switch's sums 0.25-0.31 summed and 0.21-0.26 joined. The stream node's peak memory was 327 MB.

## Keeping less

Tuning the records had given a factor of three and left the node behind Flink, so the next question
was which records are needed at all. Counting them in the keyed sum showed 252,000 readings of 157,000
keys a window, of which 11,000 had a rest. The other 96% said all that there was to say of their key at
their switch, yet each made two records, and each key and cell 600 bytes more.

| option | outcome |
|---|---|
| mimalloc under the same code | 0.21 to 0.27 million tuples a CPU-second. Not worth a dependency. |
| Huge pages for the heap | 0.21 to 0.35 before the change below, and nothing after it. |
| A second reader for whole views | Not built. Once a spill is lost it needs all of the ledger's reasoning again. |
| A bitset of switches for each key | Not built. It is needed only while a switch's list is unfinished, and holding such a list back is simpler. |
| Sums in flat arrays, and a record only where a bound is open | 0.21 to 1.4. Chosen. |

The last rests on one fact: at a switch that has listed everything, having no record of a key already
means that nothing of it is unseen. So no other rule of the ledger changed. It applies to lists of 256
entries or more, since for shorter ones the records are cheap and steer later questions. The property
tests seldom make such lists, so they were also run once with that limit at 1, and passed.

Mirrored packets now travel as rows of bytes and are counted before they are unpacked, which took them
from 2.0-2.3 to 7-9 million. A bound went from 64 bytes to 32, and a row holds its bounds in place.

A wrong guess: the new prefetches seemed to do nothing. Most were not there, as GCC takes a function that
only prefetches for one with no effect. With them back, the table's share of the profile fell from a
third to a fifth, but the total moved less than the machine's noise.

Five million a second is still missed for each switch's sums. No part takes more than a quarter of the time:
the table, the records of the 12% of keys that share a cell, decoding, and the kernel. A join also
evaluates every row twice, before and after the spills. Runs with cutoffs, which are the real job, gain
little from any of this: their time is spread over probes, and the way to save it is still to ask fewer.
