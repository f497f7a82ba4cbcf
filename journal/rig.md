# A full-size experiment on one machine

## The problem

A full-size run took 4 to 8 core-hours, and 1,000 switch processes need 150 GB. So designs were tuned at small sizes, where the worst faults do not show:
a fifth of `kestrel-1000-wide` was 99.9% exact while the whole was 70%. The reserve for pings grows with the number of nodes, and takes 22% of a share with 320 but under 5% with 64.

A prototype on cb84b82 showed a way. It counted five windows once, with pins from runs that had ample tuples, and played two of them in turn to the 320 real stream nodes.
Its switches were a copy of the agent's reply loop, and it had no planner, previews, churn, faults or reference. On seed 601 it measured:

- 72.9% of results exact over seven windows from cold, and 51.8% of those with rows. In the last four, 85.8% and 66.0%.
- In a steady window, 15.0 million tuples: listed entries 49%, reply marks 28%, headers 13%, keys 6%, spills 4%, peers 1%. Requests were 1.4 GB in 4.1 million pulls.
- 275 core-seconds of stream CPU a window, without sockets. A pull and its reply over TLS took 19 µs of a node's CPU, which is where the rig's 9.5 µs a message comes from.
- 155 s to count a window on 8 cores, and 1.4 GB to keep it.

## Decisions

**Real switch roles, over a stand-in data plane.** The next change to the agent is credits, so a copy of its reply loop would be outdated at once. The rig gives `SwitchNode` a `DataPlane`
that notes the program and the focus, and hands out a preview and a snapshot. Between two steps, in mid-window, the whole window is counted or restored for all switches.
That is sound because a window's tables are fixed when it begins. Only as many registers exist as there are threads.

**One agent's entries for all switches.** Focus reaches each switch in its own order, so their pin tables differ slightly. A copy each was estimated at 20 to 80 GB for 1,000 switches, and not built.

**Hosts that step together, not the simulator's one queue.** The nodes of `kestrel-1000-wide` take about 400 core-seconds a window, so one thread would not do. No message arrives in the step in which it was sent,
and arrivals are sorted, so the thread count changes nothing. The simulator's `World` shares `sim::Roles` with the rig, but not its network. The first version started its threads anew in each step, which cost about a second a window on a busy machine.

**One decoded plan for a process.** A real stream node of that scenario peaks at 458 MB, so 320 would not fit. `store::DecodeShared` gives equal bytes the same plan.

**Recorded plans.** Plans follow usage, so any change to the stream side would change the programs from about the third window, and empty the cache. A replay therefore repeats the store's writes.

**What the cache depends on.** A hash of source folders would empty it on every edit to `answer.cc` or `readout.h`, which hold just what credits will change, and a list of single files would rot.
So the key is the program's bytes, and one switch of each window is counted again and compared. That costs a thousandth of a recording, and misses a change that shows only at other switches.

## Pins

| way to feed them back | verdict |
|---|---|
| Keep the packets, or the flows | 12 billion packets a window, or about 480 million flows. |
| Count again only the tables whose pins changed | Every packet must still be generated, and tables are shared by many queries, so nearly all would change. |
| Count a few switches live | A result is exact only if it is at all of them. |
| Rewrite a snapshot for other pins | Unpinning a key is sound, but its spills and the cell's incumbent would be invented. Pinning one is possible only where no spill was lost, which is where it does not matter. It would also repeat the tables' logic, which is about to change. Not built. |
| **Serve the recorded pins, report the difference, and count again on request** | Never wrong, and exact when it has to be. |

To see what that costs, `small-surge` (seed 601, 20 windows, every result checked, none wrong) was recorded, and then run with other settings under the recorded plans. Each is one run.

| change | exact share, %: cached pins | fed back | attack rows named, %: cached pins | fed back |
|---|---|---|---|---|
| budget × 4 | 91.4 | 91.6 | 86.6 | 86.6 |
| the usual budget, from a recording with × 4 | 83.9 | 83.7 | 75.4 | 73.3 |
| budget × 0.5 | 78.2 | 80.0 | 36.2 | 39.4 |
| no previews | 83.4 | 81.9 | 74.7 | 75.4 |

In the surge's second window a quarter to a third of the pins differed, in the first and last of those. So the error is small beside the changes, but **it hid the whole cost of turning previews off.**
It was not measured at full size, where a missed victim weighs more.

## Against the published figures

These ran on the rig's first version, with cb84b82's roles, live plans and every window counted. The published runs are of df37932 (0.5.0), unpaced, with 20 windows.
There were not the cores for 20 windows or for their true results: the two runs took 3.6 and 2.4 core-hours.

| `kestrel-surge`, seed 602, 7 windows | published | the rig |
|---|---|---|
| degraded in the five calm windows | | 0 |
| degraded in the surge's first window; in its second | over 80; about 10 (seeds 601 and 603) | 88; 6 |
| attack rows named in their first window, % | 63.4 | 61.6 |
| exact share of queries that the surge misses, % | 100 | 100 |
| peak, million tuples a second | 1.82 (seed 601) | 1.83 |
| exact share in the surge's windows, % | 93.4 | 90.5, projected |
| exact share, % | 95.8 | 94.0, projected; 88.7 in the seven |

The projection repeats the second window nine times, and the calm ones twice. 1,178 results were compared with the reference, of windows 0, 1 and 5, and none was wrong.

| `kestrel-1000-wide`, seed 601, 8 windows | published | the prototype | the rig |
|---|---|---|---|
| million tuples a second: mean; peak | 4.89; 6.85 | 5.0 | 5.14; 6.84 |
| budget idle while throttled, % | 51 | | 49 |
| requests a window, GB | 1.55 | 1.4 | 1.43 |
| tuples: listed, marks, headers, % | | 49, 28, 13 | 47, 27, 16 |
| stream CPU a window, s | 610 with sockets | 275 | 272 |
| degraded in the first three windows | 953, 421, 267 | about 2,660 in all | 1,338, 904, 601 |
| degraded in later ones | 165 to 205 | 155 to 321 | 471, 405, 351, 346, and 199 in the last |
| exact in the first seven: of all; of those with rows, % | | 72.9; 51.8 | 68.4; about 49 |
| exact share, % | 69.5 over 20 | 66.0 in its last four | about 60 in windows 4 to 6 |

Only window 0 was compared with the reference: 2,000 results, none wrong. For the later ones, a degraded result without rows is taken to have some if its query had in window 0.
Attack rows named were not scored.

**The load agrees, and the exact share does not: the rig is about nine points under the published figure.**

What is known of that gap:

- The run is short, and was still improving. A run's last window has no successor to compete with, so its 199 flatters.
- The published figure is of 0.5.0, and cb84b82 never ran at this size with real processes. The prototype, on cb84b82, also had a far worse cold start than 0.5.0.
  It shares little code with the rig, so the release is the likeliest cause of most of the gap. No run has confirmed that.
- **A wrong guess:** we blamed the clock's rules, as the rig's agents take time to read registers and an unpaced run's do not, and unpaced peers are 40 ms apart.
  A replay with instant reads and steps of 40 ms had 1,281, 957 and 609 degraded, against 1,338, 904 and 601.
- The rig is also 3 to 4.5 points under the prototype. That had perfect pins, no churn, and the same two windows over and over, so its hints were better. Those were not tried one by one.

So compare a design with a baseline from the rig itself, on the same recording, and not with the published figure.

## Not done

- Neither the wall clock's mode, nor faults, links or charged CPU, has run at full size. They are tested on 4 to 20 switches.
- The rig has not run on more than 8 cores.
