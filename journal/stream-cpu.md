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

## With 1,000 switches

`kestrel-1000-wide` took 610 CPU-seconds a window on its stream nodes in 0.5.0, with sockets. The target is 150.

**The roofline.** A window has about 9 million records at 81 ns, 60 million request items at 10 ns, 10 million requests at 0.2 µs and 4.3 million pulls at 0.5 µs: under 6 s.
Only the first cost is measured. Sockets come on top: 9.2 million messages at 9.5 to 13 µs are 90 to 120 s, of which over a third is system calls. So the number of pulls is the limit, and not the records.

**Method.** A sixteenth of the scenario on the rig: 20 nodes with their queries, all 1,000 switches, the full packet rate, seed 601, three windows from cold and seven idle ones. The switches' messages were saved once and played
to the nodes alone, which takes 20 s and 1 GB in place of 35. Every step gave the same results and the same requests, byte for byte. The machine was busy, and each figure is one run.

The guess was that the ledger's records for each key and switch were the cost. They were under a tenth. Allocation took a quarter, and walks over all 1,000 links or requests, in every tick or step, another quarter.

| step | stream nodes' CPU, s |
|---|---|
| before | 33.3 |
| a job surveys its requests only after a change, rehearsals build no asks, and searches become look-ups | 24.9 |
| and mimalloc | 18.1 |
| or jemalloc (kept, until it [hung under libfaketime](bugs/allocator-hangs-under-faketime.md)) | 17.7 |
| and huge pages | 16.7 |
| as it landed, with reserved buffers and one walk fewer | 15.2 |

The changes of the second row were not measured one by one. Scaled to 320 nodes, that is from 178 s a window to 81, without sockets. **With them it is still over the target,** at 170 to 200 s on paper.
The agents of a tenth of the switches went from 3.5 s to 2.8, mostly by huge pages: a directory of a table's slots and skipping readings under their cutoff gave at most a tenth.

On a quiet machine, with 1,000 switches, 16 nodes, 100 queries, 40 million packets a second and seed 777, old and new took turns three times on virtual time. All results were checked, and exact.
The stream nodes took 2.96 to 3.06 s a window before, and 1.75 to 1.88 after; in a second such series, 3.26 to 3.60 and 1.73 to 1.88. In the first, the switches took 3.31 to 3.42, and then 2.44 to 2.54.

An allocator had gained little twice before, perhaps as runs then had fewer requests. With an arena for each thread, a small switch took 17% more memory, so a role's threads share one.

**What failed.** Decoding lists of numbers without branches gained nothing. Huge pages gained nothing in real stream processes, for a quarter more memory, so only the rig has them.

**On the wall clock.** 200 switches and 8 nodes ran on four shared cores, with TLS and 80 ms added by a tunnel. All 510 results were `exact` and on time, also with a node killed; they were not checked.

- A node took 77 ms a window, three times as much as on the rig. Sockets were 30% of that, or 13 µs a message. The rest is probably cold caches: the processes of an earlier, larger run were still on those cores.
- Each process shook hands with itself every 5 s, to check its address. Without that, the switches took 1.7 s a window, not 3.3.
- A call to a switch that was down set up TLS's 68 kB of buffers before it was refused. They now come after the connection.
- A node took about 9 s of CPU to start with 1,000 switches, much of it in handshakes. This machine's OpenSSL settings prefer P-384, which is slow; the program follows the host's settings.
- 1,000 switches were too many for those cores: they had not all started after a minute.

The second series was also played to real processes, on 32 cores, with TLS and no added delay. In all six runs the 499 results were checked, exact and on time, and named no switch.

| 1,000 switches, 16 nodes, wall clock | before | after |
|---|---|---|
| delivery, p50; p99, s | 0.25 to 0.26; 1.53 to 1.74 | 0.21 to 0.24; 1.50 to 1.52 |
| the stream nodes' CPU, with their start, s | 145 to 152 | 135 to 142 |

**So a whole short run gained only 8%.** At about 8 s a node, it is probably nearly all start-up, and a steady window's cost with sockets is still to be measured.
The first series gave no figures on the wall clock: all the switches shared a process, which ran out of open files. A process now has at most 100.

**What is left** is flat: no function takes over 3%. A request is still a shared object with asks of about 400 bytes, and most time goes to cache misses. Fewer pulls would save more than anything here.

## Details as built in c54366f8

### Work

A stream node counts the rows that a query makes, the terms that it computes and the text that it reads in each window. A query may take
several times the work of copying the rows that the switches gave it, and about 0.2 s and 100 MB more.
That is enough for a join that makes 400,000 pairs of three columns, and a few steps after it. Past that, the window's result
has no rows and one `overflow` entry, `{}`. To stay within it, filter or `reduce` before a join, and join on columns with few equal values.

A join near the limit takes a core for a second or two in every window, most of it to write the result. Admission does not price that.
Each stream node has one thread for such queries and for results of 10,000 rows or 30,000 values. It serves the oldest query first, also one that it has taken over from another node.
One that it cannot reach in time has no rows and one `deadline` entry, `{}`. A step that has begun runs to its end, so an older query on that thread can wait for one step of a newer one.

Other queries do not wait for that thread. A node finds out that a query is costly by running it, so new ones can hold it up for three short steps in a window.
Give a stream node with costly queries four cores: it has three threads for heavy work beside its own.

### The budget

Heavy computing goes to other threads, the oldest query's first. A step that finds only newer queries' costly steps running starts beside them, up to four at once.
