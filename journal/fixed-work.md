# A switch's work that does not shrink with its traffic

**Problem.** With 1,000 switches a packet cost 127 ns, against 60 in the storm, and switch hosts spent 12 points in the kernel.
The aims were 0.1 s a window on no packet, tables built in 30 ms, and 80 MB.

**Method.** `perf` with call stacks on the process of `bench/one_switch.py tier1-1000`, seed 813, on one Zen 5 core, for five windows. Answers were not checked.
The machine was overloaded, which inflates figures by up to three quarters, so each row compares two processes that ran at the same time, or names its step's share of a profile.
They are single runs. [The whole](#the-whole) was timed on a quiet machine.

## What led, and what was done

| ms of CPU a window | before | after | change |
|---|---|---|---|
| Page faults, and giving pages back | 88; 19,000 faults | under 5; 20 faults | The heap stays in huge pages. |
| Reading and choosing digests, with steps 50 times smaller | 116 | DIGESTS | The agent filters counts before digests are made of them, with one lookup in place of three. |
| The same, with this benchmark's steps, less the updates that it flushes | 12 | 6 | Each ask keeps what it needs of its view. |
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

WHOLE
