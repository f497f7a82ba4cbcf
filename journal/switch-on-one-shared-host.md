# A switch on one shared Zen 4 host

## The question

A packet costs 83 ns on the hosts of the full-size runs, and about half that on our own machine. Is the difference in the core, in the caches, or in the hand-over between a switch's threads? One such host can tell.

## The answer

**Over a third of it was the hand-over.** The same switch took 52 ns a packet on one thread, and 83 on four or eight. So a switch now wakes only as many workers as a slice needs, and [a packet takes fewer steps](fewer-steps.md).

A scratch form of `switch_bench` ran switch 0 of `kestrel-storm`, seed 1, in slices of 30 ms, and pinned each view's largest keys for the next window. The surge is switch 96 of `kestrel-surge`.
It was unpaced, and no answers were checked. Figures are CPU nanoseconds a packet, generator included, as the range of the runs. Each block is another host of eight cores, and the pool's hosts are of three kinds.

| host and build | 1 thread | 2 | 4 | surge, 1 | surge, 8 |
|---|---|---|---|---|---|
| Zen 4, 4813ff13 | 46 to 57 | | 81 to 91 | | |
| the same, with batches of 2,048 | 49 to 50 | | 65 to 68 | | |
| Another Zen 4, 4813ff13 | 38 to 45 | 59 to 60 | 59 to 66 | 64 to 71 | 99 to 116 |
| the same, 86ea0759, which prefetches lists | 35 to 40 | 50 to 51 | 59 to 60 | 57 to 62 | 99 to 107 |
| AVX2 only, prefetched lists | 51 to 57 | 56 to 64 | 65 to 68 | | 106 to 113 |
| the same, streamed lists | 52 to 62 | 58 to 62 | 66 to 69 | | 109 to 115 |
| the same, copied lists | 54 to 58 | 52 to 64 | 64 to 69 | | 93 to 117 |
| Probably Zen 5, prefetched lists | 27 to 38 | 32 to 40 | 40 to 47 | | 56 to 70 |
| the same, streamed lists | 25 to 36 | 35 to 39 | 44 to 53 | | 69 to 75 |
| the same, copied lists | 25 to 36 | 27 to 46 | 33 to 45 | | 55 to 64 |

On the Zen 4 hosts the program started new threads for each slice, which overstates the cost of several. One build's times vary by up to a half from run to run, so only large differences mean anything.
Six switches at once, with a thread each, took 45 to 62 ns, which is what one took alone. On eight threads the surge's switch carried 73 to 79 million packets a second on Zen 4, 67 to 85 with AVX2, and 113 to 143 on Zen 5 with lists that are not streamed. It needs 143.

On Zen 4, a scattered update takes 1.3 ns in the first two caches, 2.5 ns in the third and 16 ns in memory, however many are under way. One thread's profile has the same shape as on our machine.
With four threads, the two steps that write a list of updates took twice as long, and the step that reads it only a quarter longer. So each small write waits for a line that another core has read.

## Handing a list over

| option | outcome |
|---|---|
| Fill the list that will be queued | 4813ff13. |
| [Prefetch the next list for writing](trials/prefetched-lists.patch) | The writes still waited on Zen 4, and so did the prefetches. |
| [Copy it with streaming stores](trials/streamed-lists.patch) | The waits left the profile with AVX2, but the total stayed. It was the worst on Zen 5. |
| **Fill a list that stays with the worker, and queue a plain copy** | Chosen, as the simplest. It was no worse than the others on two hosts. **It was not timed on Zen 4.** |
| Pack an update into 12 bytes, from 20 | Not built. It would save under 1 ns. |
| Let the owner find the slots | Not built. The busiest table of a surge would then need more than one core. |

Two rules changed with it, and neither was timed alone. Any worker used to empty every queue at each tick of the spill pool, which moved the registers from core to core; now it does so only for an owner that is four ticks or a step behind.
And a worker's short lists wait four ticks in place of one, or a whole step once it has run 32 batches with no other's between them. The pool's tests of fairness pass unchanged. Exact shares with several workers were not measured.

## What is left

A second thread still adds about a third to a packet's cost on Zen 4. Only sending a key's packets to one worker would end that, and a generator's lanes are not cut by key.
