# How many workers a slice wakes

**Problem.** On many hosts a packet took 83 ns with four or eight threads, where one thread of the same host took 52. Every slice of 30 ms woke all of a switch's workers, though most slices needed one or two.
The workers also came from a pool, which gave each slice to another thread, and so mostly to another core. Yet a switch needs many threads now and then: to catch up, and at the close.

## Options

| option | verdict |
|---|---|
| Fewer threads for each switch | A switch that is behind could then not use its host's idle cores. |
| No slices: each worker reads on at its own pace | Not built. Digests, the preview and the lanes' reports each need a moment when no worker runs. |
| Move a worker that has lost its core to an idle one | Not built. It would help against a thief inside the machine, as in our benchmark. A thread on a virtual core that its host has stopped cannot be moved. |
| **Wake a crew that just suffices, and double it if the slice is overdue** | Chosen. |

The crew is what the recent speed says will count the waiting packets in 85% of a slice's time. Near the close that time is half of what is left, so the crew grows. Live interfaces wake all workers, as each waits on its own ring.
Each worker keeps its thread. A slice does not wait for one that was woken and has not got a core, and neither do the seal and the preview, which used to start threads and join them all.

`CatchUp` takes a slice's time as if all workers had shared it. That is optimistic, but the slices of a switch that is behind have all workers, and put it right within three.

## What it gains

`bench/one_switch.py`, on the wall clock, with answers not checked. The first row is one pair of runs, seed 101, and has nothing but this change and cheaper pins.
The second is three alternate pairs on an idle EPYC with AVX2 only, seed 811, and includes the first gains of the pipeline's next rewrite.

| CPU a window, s | all workers, from a pool | a crew |
|---|---|---|
| calm, 15 million packets a second, six threads on three cores | 3.46 | 2.47 |
| storm, 20 million, five threads on six cores | 6.77, 7.19, 7.41 | 4.77, 5.39, 5.55 |

## Why a switch fell behind on a host that idled 11% of the time

This is [`switch-024` of run B](storm-on-many-hosts.md). It is worked out from the code and that run's table, and was not traced.

- It had seven threads on eight cores, and its neighbour needed about one. So threads were hardly too few. `bench/hosts.py` now gives it eight, since a spare thread costs little.
- When it is behind, a slice has its largest size of 0.3 s and cannot be extended. Each then ends with all workers waiting for the one whose virtual core is stopped. That still holds, but no longer for a worker with nothing in hand.
- The preview, the seal and often the building of tables stopped all workers, and ran wholly or partly on one thread. That is 0.1 to 0.2 s of a window at that host's speed, or 3 to 6% of its time. The first two are now shared, and tables are built beside the packets.

It needed 4.7 cores and the host had 3.8, so no use of the idle time would have saved it. Packing cannot foresee which host will be robbed. What helps is a cheaper packet.

## With a third of the CPU taken away

**The target, a seal within 0.2 s at p99, was missed: it is 0.28 s.** `bench/one_switch.py kestrel-storm --steal 0.333 --set stream.nodes=8` ran once for each row, on two Zen 5 cores that had no other work.
No window was given up. Answers were not checked. With 100 windows or fewer, p99 is the worst one.

| | seed, windows | CPU a window, s | sealed, ms: median; p90; worst |
|---|---|---|---|
| 4813ff13, 20 million packets a second | 101, 60 | 3.04 | 155; 321; 531 |
| bbdd8fb6: a crew, a shared seal, and a cheaper packet | 101, 100 | 2.75 | 93; 218; 611 |
| 6aabb295: also shorter slices near the close, and a stand-in for a worker that has not come back | 812, 100 | 2.67 | 83; 189; 283 |
| The same at 10 million | 812, 100 | 1.61 | 33; 112; 298, and then 211 |
| The limit at 20 million, simulated: work that flows at once to any free core | 1,500 | 2.7 | 12; 81; 156 |

So the earlier 3.0 s was mostly that machine's other work. We sampled the threads' states 4,000 times in the third run, to see what is left.
For 12% of the time both cores were taken. For another 12% one core idled while a thread of ours waited on the taken one, and in three quarters of that it was the role's thread, which begins each slice.
The next step is to let workers begin the next slice by themselves when the role is late. A real-time priority for the role would beat this thief, but not a host that stops a virtual core, so it was not tried.

## The surge's hottest switch

`switch_bench scenarios/kestrel-surge.toml 8 3 96 7` on eight idle Zen 5 cores, without pins or digests, carried 132 to 146 million packets a second in six windows at cc56f6cf. It needs 143, so **it would just fail to keep up.**
No whole process was run at that rate, and one should count on about 120. A profile of 6aabb295, which carried 118 to 133, has 17% in finding cells and pins, 14% in counting, and no other part over 4%.
