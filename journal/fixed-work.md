# A switch's work that does not shrink with its traffic

**Problem.** With 1,000 switches a packet cost 127 ns, against 60 in the storm, and switch hosts spent 12 points in the kernel.
The aims were 0.1 s a window on no packet, tables built in 30 ms, and 80 MB.

**Method.** `perf` with call stacks on the process of `bench/one_switch.py tier1-1000`, seed 813, on one Zen 5 core, for five windows. Answers were not checked.
The machine was overloaded, which inflates figures by up to three quarters, so each row compares two processes that ran at the same time, or names its step's share of a profile.
They are single runs. [The whole](#the-whole) was timed on a machine that ran nothing else.

## What led, and what was done

| ms of CPU a window | before | after | change |
|---|---|---|---|
| Page faults, and giving pages back | 88; 19,000 faults | under 5; 20 faults | The heap stays in huge pages. |
| Reading and choosing digests, with steps 50 times smaller, less the updates that it flushes | 124 | 94 | The agent filters counts before digests are made of them, with one lookup in place of three. That lookup is now half of it. The later build also had a cheaper pipeline. |
| The same, with this benchmark's steps | 12 | 6 | Each ask keeps what it needs of its view. |
| Answering questions and looks | 75 | 46 | A plain DNS name is not decoded as UTF-8. A cell's spills are counted by key once, and not sorted for each look. A listed entry's pin is not looked up again, and spills are prefetched. |
| Sealing and previewing | 22 | 16 | Spill lists keep their size through a change of program, where they grew from nothing. The mirror rate is judged in full only if a second may be over it. |
| From the start of building tables to its end, with a new plan | 66 | 35 | A wish for an IPv4 pin takes 12 bytes and not 48. Pins are seated against a map of bytes, with one branch for each try. |

## The heap

The allocator gave freed pages back after 25 ms, so each window faulted 75 MB in again, some of it inside the seal.

| option | faults a window | peak, MB |
|---|---|---|
| As it was | 14,700 to 19,000 | 218 |
| Give pages back after 7 s | 3,600 | 248 |
| The allocator's own option for large pages, which leaves out each thread's first 32 MB | 3,100 | 249 |
| **An arena of 1 GB in huge pages, never given back** | 20 | 272, beside 226 as it was |

Huge pages also save about 6% of a packet's time, as key slots, pins and tries lie in the heap. The price is memory: a switch of `small-storm` holds 60 to 78 MB, where it held 40 to 54.
With four threads, the storm's switch holds 90 MB more.
Time decides whether a cluster keeps up, and no run has lacked memory, so we paid it.

**80 MB is out of reach on this benchmark.** A count of live blocks gave 118 MB, besides 14 MB of registers. Spills take 58 of those, for the open window and the one or two that are held.
Two or three decoded programs with their lookups take 16. The rest of the 245 MB is the allocator's slack, which huge pages make resident.

## Wrong guesses

- **The benchmark hides the digests.** A step is a threshold divided by twice the switches. One switch's thresholds are drawn over its own largest keys, so its steps are far larger than those of one switch in 1,000.
  The factor of 50 above is a guess at that. With it, digests were the largest fixed cost.
- **It overstates the rest.** Switch 5 of the true `tier1-1000` has snapshots of 6 MB before any pins are learned, against 22 MB here.
- We expected the links to matter. On loopback without TLS, all sends and receives took 30 ms, and unpacking questions 3 ms. So first questions are not cached.

## Not built

| option | why not |
|---|---|
| Apply pins as changes | A region's pins lie after its cells, so one new pin moves every later slot. Nearly every table gets one in every window. It would save under 15 ms, and needs relative slots in the packets' kernel. |
| Apply plans as changes | Decoding, checking and laying out a plan take about 15 ms, on a spare thread. |
| Reuse banks, and clear only what was touched | The registers are reused already, and moving them out takes 3 ms. |
| Seal a table when a question needs it | A node's first pull needs most tables. The work would move from all the workers to the role's one thread. |
| Fewer wake-ups | There are 800 to 1,300 in a window, about 15 ms. Each slice takes five. |

## The whole

These are three alternate runs of 12 windows, seed 821, on the wall clock, with 64 stream nodes and answers not checked. The two scenarios ran side by side, and the host had other tenants.
The later commit has all the changes above but the digests' filter, and none to the pipeline. Times are each run's median window, from the close.

| | f17ce530 | d11bb186 |
|---|---|---|
| `tier1-1000`, one core: CPU a window, s | 2.22, 2.35, 2.09 | 2.29, 2.16, 2.00 |
| building tables, ms | 68, 72, 70 | 67, 53, 45 |
| sealed, ms | 29, 32, 28 | 22, 19, 19 |
| half of the first answers, ms | 120, 157, 108 | 61, 59, 54 |
| peak memory, MB | 215, 214, 215 | 272, 269, 270 |
| `kestrel-storm`, four cores: CPU a window, s | 5.06, 5.27, 4.84 | 5.36, 5.10, 4.89 |
| sealed, ms | 10.4, 10.9, 10.1 | 8.0, 6.6, 6.5 |
| half of the first answers, ms | 37, 42, 41 | 26, 19, 20 |
| peak memory, MB | 211, 209, 214 | 311, 294, 299 |

**The first answers of d11bb186 are flattered,** as it had [the reading that begins at the close](close-to-first-answer.md#the-third-attempt). That can have gained at most the time that the last packets took, which is less than the seal's row.
Without it, and with that day's changes to the pipeline, half of `tier1-1000`'s first answers took 77, 70 and 65 ms, against 141, 200 and 94 for f17ce530.
Those were three pairs at once on the overloaded machine, with 16 stream nodes and seed 822. Their CPU was 2.19, 1.90 and 1.48 s a window, against 1.88, 2.50 and 1.64.

With one core, building tables takes turns with the packets, so its row is about twice its CPU time.

**The whole process's CPU time fell by less than the noise.** Work on no packet went from about 0.25 to about 0.16 s a window, in one pair of profiles, against the aim of 0.1. The packets take over 1 s, so only the pipeline can give a factor of four.
What is left is flat: answers and looks 46 ms, plans and pins 32, sealing and previewing 16, and the rest is messages and wake-ups.
Only a run on many hosts can show whether the kernel's 12 points were the page faults.

## Switches no longer keep their heap

The fault test `crowded` found switches of 288 and 329 MiB, where it allows 256. The kept heap was the known cost of 20 to 100 MB, for 1% of the CPU on quiet hosts and 6% on a busy one. So only stream nodes of large networks keep theirs now.
Taking it out was the removal of one call, and that test has not run since. [The third runs at full size](third-run-on-many-hosts.md) had it in.
