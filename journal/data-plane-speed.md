# Making one switch fast

Every full-size run pushes 4×10⁹ packets a second of trace time through the emulator, so the goal was
10 million packets a second on a core with the generator included, and seven times that on eight.

The figures down to "A second machine" are from `switch_bench scenarios/kestrel-calm.toml`: 500 queries, 42 or 43 tables, 55
million packets a window, on a 32-CPU AMD EPYC virtual machine with a load average of 27 to 56. The
same binary ran up to 50% slower from one minute to the next. The generator did not change, so its
time serves as a yardstick: "ratio" is pipeline time over generator time.

## One core

| Design | Pipeline, best run | Ratio |
|---|---|---|
| matches in vectors; a scalar loop for each table, over rows, with no branch on a packet | 43.6 ns | 4.3 |
| routing, sampling, hashing and the trie walk in vectors too, over columns | 45.7 ns, in a busier minute | 3.0 to 3.3 |
| slots padded to a cache line; range tests with fewer mask instructions | 34.9 ns | 3.1 |
| a table's packets routed before their operands are read | 31.8 ns | 3.1 |

Only the second step is clearly larger than the noise. The third cut the scan's share of the profile
from 9.5% to 6.3%, and the fourth cut operand reading from 17.1% to 15.9%.

A wrong guess: the profile of the scalar loops looked like stalls on stores whose address depends on a
load, as in `out[n] = x; n += keep`. A small test showed that loop to be no slower than one with fixed
addresses (0.7 against 0.9 ns), and a vector gather at 0.39 ns. The loops were bound by the number of
instructions, which is what led to columns.

What was left then: the register update was 24% of all time, the generator 23%, and gathers most of the rest.

## Several workers on one set of registers

Atomics or locks for each cell were not built. A cell is several words that must change together,
and popular cells would move between cores on every packet. Each worker instead owns a part of the
registers and is sent its updates.

| How updates travel, 8 workers | Share of the profile | Packets a CPU-second |
|---|---|---|
| rows, dealt one at a time into the receiver's buffer | 23% | 12.9 to 13.1 million; 15.1 in a quiet minute |
| columns, compressed straight into the receiver's buffer | 29% | 10.2 to 12.4 million |
| columns, compressed into a local buffer and then copied | 22%, and about 2% not listed | 13.1 to 13.6 million |

Columns were expected to cost a quarter of what rows did. They did not, as each of eight shards needs
its own pass over every column. The last design stayed, for a time, because it was as fast as the first and left
the kernels with one layout.

Sharing costs about half as much CPU again for each packet, so the goal of 7× was missed. The best
seen was 103 million packets a second on eight workers, with rows, against 23 on one: 4.5×. With the
final design and no idle cores it was 69 against 20.

## A second machine

An idle 32-CPU EPYC of an older generation, with AVX2 only, ran 6.6 to 6.8 million packets a second.
The guesses were its smaller cache, slow gathers, and a mitigation that makes loads wait for stores. A
small test ruled out the last, and the profile showed none of them: over half of the pipeline's time
was in compressing vectors. Highway 1.0 keeps that table in a local array, which GCC copies to the
stack on each call. Forcing AVX2 on the first machine showed the same, so one run of the benchmark
for each instruction set would have found it. A static table doubled the speed.

From here on the figures are millions of packets a second on that machine. The same commit varied by
up to 30% with the machine's neighbours.

## Less work for each packet

On the busy first machine, two builds were compared by running both at once on one core.

| Step | CPU time |
|---|---|
| Small batches of updates wait for more | 5% less |
| A vector of updates at once: slots loaded as 16-byte blocks and transposed. With it, a smaller filter of pins, hashes in 32-bit halves, and a shorter loop in the generator | 15% less |
| Plain loads and blocks in place of gathers | 3% less |
| Thinning in vectors; attacks written in runs | 6 to 11% less in a surge |
| Turns of 50 ms, with four switches on a core | 15 to 20% less; noisy. In a whole run on the idle machine, only about 3% |
| Huge pages for all of the heap | 5% less in one trial, perhaps only at start-up; not kept |

Counting instructions promised that vectors would cut the register update to a third. It fell only
from 21% of the profile to 15%, as the loop then waits for the slots' cache lines. Gathers were a
wrong guess twice: first taken to be cheap, then to be the main cost. They were worth 3%.

One thread went from 6.7 to 20.1 million.

## Eight threads, again

| Design | Commit | One thread | Eight |
|---|---|---|---|
| Hand each update to its cell's owner | d5e54ff | 11.9 to 13.7 | 48 to 52 |
| Threads take turns at each table, under a lock | 8ef4f17 | 13.7 to 16.3 | 38 to 45 |
| A copy of each busy table for each thread, merged at the seal | 9c1addb | 10.3 to 14.5 | 70 to 75 |
| The same, after the steps above | 82cafb0 | 18.1 to 20.2 | 89 to 122 |
| The same, and a thread that is done helps with the others' lanes | 68620b0 | 19.9 to 20.6 | 98 to 144; median 119 |

Three more were ruled out on paper. Giving each thread some tables fails as three tables take six
sevenths of the updates. Steering packets by key moves 64 bytes a packet between cores, and tables have
different keys. Atomics cannot change a cell's several words together.

Plain copies would not be one switch. Eight copies of a cell seat eight keys without a spill, and eight
caches remember eight times the pairs. So caches and meters stay shared, and so do a reduce table's
cells while their region can spill. The three busiest tables have no spills, so little takes the lock.

One difference is left. On one window, 43.0 million of 113 million updates ended under a key's name
with eight threads, against 39.8 million with one, and 17% fewer spills were wanted in vain. A flow
keeps to one lane, so it meets fewer rivals in its copy. Totals are the same.

The median is 5.9 times one thread, so the goal of 7 is still missed; the best window was 7.2. The
merge is serial, and takes about 10 ms of a window's 400. Eight separate processes also ran anywhere
from 13.6 to 19.6 million each, so much of the rest is the machine.

The surge's hottest switch gets 143 million packets a second. Eight threads carried 98 to 103, and
sixteen 146 to 164.

## With slots and prefix rows

The target was 1.7 times the packets a CPU second of release 0.6.0, under a program that now has slots and prefix rows. It was missed.

The machine was a shared Xeon virtual machine at 2.1 GHz, with AVX-512. The builds ran at once on one core, for part of two windows, and the second window pinned the first one's largest keys.
"Surge" is switch 96 of `kestrel-surge`, where a packet makes 3.9 updates, against 1.9 in calm. Each figure is from one such run.
A digest of every sealed table was the same before and after, with AVX-512, AVX2, SSE4 and plain code, and so was a digest of the generated packets.

| Step | Saved in the surge, of 140 ns a packet | In calm, of 79 ns |
|---|---|---|
| Prefixes are counted from the kernel's updates, a level at a time; pins of one word are looked for in vectors | 9.0 | 0.3 |
| A batch of records goes through the leases a way at a time, with no branch on a lease | 6.6 | 1.8 |
| SYNs are written with one draw of the victim, and wider stores | 2.5 | none |
| A routed table's columns are squeezed twice in place of a load for each packet; the span of times is found in vectors | −0.3 | 0.3 |
| Hardware gathers in place of plain loads; not kept | −0.5 | 0.5 |

The first row's two steps were not timed apart. In the surge's profile, prefixes fell from 10.5% to 3.9%, and pins from 9.5% to about 8%. So nearly all of that gain is the prefixes'.
That is also why prefix rows had slowed the switch: a table with a row read its packets twice, and then walked the row's trie with a branch on each address.

The last two rows are within the noise. The first version of the leases took a later way's fingerprint from that way's hash, and not from the key's first. The digest showed it. The row above was timed with that version.

All steps together, with the leases mended, in ns a packet with the generator:

| Input | Before | After |
|---|---|---|
| the surge | 125.2 | 105.5 |
| the surge, with AVX2 | 146.8 | 126.2 |
| calm | 69.5 | 67.5 |
| `kestrel-1000-wide` | 115.5 | 110.5 |
| `small-hostile`, with the digest of its packets | 189.2 | 174.3 |
| the same, in plain code | 343.9 | 362.8 |

Eight threads gained more, probably as the leases' cache misses now overlap while a table's lock is held. In two alternate runs, the surge's first window went from 22 to 24 million packets a second to 37,
and the window with pins from 55 to 57 to between 67 and 79. That switch gets 143 million, so eight such cores cannot run it in real time.

### Against release 0.6.0

`switch_bench SCENARIO 1 ...` of cb84b82 and of the new code ran alternately on one core, three times each, and each under its own planner's program. The figures are millions of packets a CPU second.
The machine was loaded, so the same build varied by up to 60%. The builds also differ in their allocator.

| Scenario, seed, and the other arguments | cb84b82 | New | Ratio of the medians |
|---|---|---|---|
| `kestrel-calm`, 747, `3` | 18.9, 23.0, 15.1 | 20.4, 20.2, 18.7 | 1.07; a fourth pair, run at once on two cores, gave 0.95 |
| `kestrel-1000-wide`, 747, `3 5` | 18.2, 14.6, 11.1 | 10.4, 7.8, 10.6 | 0.71 |
| `small-surge`, 747, `10 0 3` | 7.9, 8.6, 8.9 | 5.3, 7.5, 6.7 | 0.78 |
| `kestrel-surge`, its own seed, which the steps above also used, `1 96 6` | 15.0, 13.9, 12.9 | 9.5, 8.4, 10.6 | 0.68 |

So the switch is as fast as that release in calm, and slower elsewhere. An earlier study of cb84b82 put the roofline for calm at 4 to 7 ns a packet for the register updates alone,
and at 11 to 12 ns for a fused AVX-512 loop over the four busiest tables, whose counts were not checked. The pipeline takes 36 to 40 ns, and the generator 12 more.

### Why 1,000 switches cost more

A snapshot of one switch of `kestrel-1000-wide` grew from 5.7 to 15.0 MB. For 1,000 switches that is about 9 GB for each window that the rig holds, so three windows would explain 28 of the 39 GB that it gained. The rig itself was not measured again.
A busier switch held 497,000 spills, of which 411,000 were in four count tables. The likely cause is the pool of spills, which at so few packets a switch can afford to keep such tables whole.
An update that may spill also leaves the vector kernel. The scalar kernel, the leases and the meters were 29% of that profile, against 8% in calm. Holding fewer spills would change what is counted, so it was not tried.

### What is left

The profile is flat. In calm, reading operands takes 13%, the vector kernel 14%, the scan 7%, hashing with the filter of pins 6%, and the generator 22%.

- One hash for all tables with a key was not built. It could save only a part of that 6%, and would add two columns to squeeze for each table.
- Holding back the packets of rare tables was not built. It changes when their spills meet the shared pool, and so the snapshots.
- Classifying less was not tried.
- In the vector kernel, 16% of the samples fall on the gather of the regions' credits, which waits for the slots' lines. Gathering by region alone would free it.
