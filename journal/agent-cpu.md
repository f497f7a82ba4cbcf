# Where a switch's CPU goes

On the wall clock, at a fortieth of kestrel-storm's rate, a switch used 0.34 s of CPU a window, of
which its packets seemed to be 0.1 s. In a surge a hot switch fell 3 s behind and skipped. With
`scenarios/operator.npq`, a packet cost four to five times as much.

## How it was measured

- Wall clock: kestrel-surge with 20 switches at 20 sites, 10 million packets a second, two hot sites
  and a budget of 200,000, under `needlepoint run --speed 1`. `perf record` sampled the switches for
  three windows of storm and two of surge.
- A packet: `switch_bench scenarios/kestrel-ops.toml 1 3`.

The machine had 32 cores and a load of 50 to 90, and one binary's times varied twofold. Totals
therefore come from two builds run side by side. Small gains are shares of the profile. Delivery
times were too noisy to compare.

## What was wrong in the guesses

| Guess | Found |
| --- | --- |
| Most of the CPU answers pulls | The role's thread had 13% of it in the storm, 24% in the surge and 12% on a hot switch. Packets had most of the rest: at a low rate each costs about three times what it does in `switch_bench`. |
| Late pins make the boundary dear | Rebuilding the tables was under 2%. Merging each list of pins into its tap's wishes was 9% in the surge. |
| `DropRepeats` and `ReadUpdates` slow the operator's queries | They make 12.1 register updates a packet where the storm makes 1.9, and an update costs the same. `ReadUpdates` was 11% of the tables' time. |

## Changes

| Change | Its own gain |
| --- | --- |
| Pulls are answered one at a time, with the thread's other work between them | No CPU. Handing out packets waits for one reply, not for all that were lodged. |
| Traffic that can wait is read 200,000 packets at a time, but 20,000 in a window's last tenth; and pins are prefetched | Storm, in two runs: 245 to 206 ms a window, and 229 to 188. None in the surge. These two were measured together; with the operator's queries the prefetch alone gained 2%, which is within the noise. |
| A lone worker takes no lock and no atomic meter | `PassMeter` was 4% of the storm's profile and is under 1.5%. The total fell by less, as some of its wait was for cache misses that remain. |
| A slice finds its pins in a list sorted by cell, and a pin's spills are not compared with its key | Within the noise. An ask for a few slices no longer hashes every pin of the view. |
| Only a tap's new wishes go into a hash map | From about 9% of the surge's profile to under 2%. |
| Both lines of a cache set are prefetched | `DropRepeats` from 4.5% of the surge's profile to 3.0%. |
| Tables with few keys are added up in vectors (`emulator/tallies.h`) | Operator's queries: 188 to 137 ns a packet. Four such tables were 30% of the tables' time. |

Together, a switch's window of storm went from 254 to 199 ms, and one of surge from 536 to 522 ms.
With the operator's queries `switch_bench` went from 4.5 to 6.0 million packets a CPU-second.

## What is left

- A hot switch with 3.4 million packets a second needs about a third of a core. On this machine, at
  a load of 87, two still fell behind and skipped with pulls answered one at a time, while the
  earlier build beside them sealed 3.3 s late. The order of work inside the process does
  not help if the host does not give it that CPU.
- Answering is a flat profile of system calls, allocation and lookups.
- Holding back answers while packets are behind was not built: the packets have threads of their
  own, and every result would wait for that switch.
- The operator's queries still cost four times the storm's. Going further takes fewer updates, such
  as one table for the queries that count by destination and by its prefixes.

## The packet rate against the last release

`switch_bench scenarios/kestrel-calm.toml 1 1`, run alternately, gave 23.6, 33.2 and 28.0 million packets a CPU-second on the tag
`counting-rules`, and 33.5, 31.1 and 29.0 on 0.4.0. The difference is within the noise.
