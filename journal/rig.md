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

## Details as built in 0.8.0

### Modes

Each column of figures is headed by its mode, such as `virtual time, recorded plans, 0 of 8 counted`. Quote the mode with the figure.

| part | says |
|---|---|
| `live plans` | The planners trained, admitted the scenario's changes and replanned from the nodes' usage. |
| `recorded plans` | The last live run's plans were published at their old times. They do not respond to this run. |
| `N of M counted` | So many windows had every packet go through the pipeline, with the pins that this run asked for. The others came from the cache. |
| `CPU charged` | Each callback took the CPU time that it really took, and each message 9.5 µs more at both ends. |
| `N Mbit/s` | From the first window on, every switch has a link of that speed each way, with a queue. |
| `wall clock` | Real processes and sockets; see below. |

| to work on | use | because |
|---|---|---|
| the scheduler, credits, rounds or the agent's answers | no option | Nothing that was counted depends on them, but for pins. |
| admission or the planner | `--plans live` | **A change to the planner's code is not noticed,** unless it changes a plan's types. Windows whose program stays the same still come from the cache. |
| pins, previews or skips | `--most-drift 0` | See the next section. |
| the switch's tables | `--plans live` | Their windows are counted anew, so the rig saves only memory and the stream side's waits. `--set surge.start_window=1 --windows 4` reaches a surge sooner. |
| a figure to publish | `--plans live --most-drift 0` | Only then is the whole loop closed. |

Without `--charge-cpu`, the same recording gives the same results on any number of threads.

### Pins

A cached window has the pins and skips that its recording asked for. Answers are right all the same, as each reading says whether its key is pinned.
But a stream side that asks for better pins gains nothing by them, and one that asks for worse ones loses nothing.

The rig therefore sends this run's pins through a real agent, and compares the entries that come out with the recording's. The table "Sources" gives the
differences for each window. `--most-drift PERCENT` counts a window again, and replaces it in the cache, if more than that share differ.
A few missing victims can decide a network-wide result, so a small drift is no proof. After a change that moves the exact share by several points, run once with `--most-drift 0`.

### The cache

A recording lies in `build/bench-cache/`, one for each scenario, seed and change to the traffic, or in `--recording DIR`. It holds one version of each window.
To compare two layouts in turn, give each its own folder. Two runs may share one only if neither counts or plans.

| what | is used again if |
|---|---|
| a window | The switch program is the same, byte for byte, and the drift is allowed. |
| all windows | One switch of each, counted again at the start, gives the same bytes. That is the busiest switch in the first window, and another in each later one. |
| the plans | The settings, the queries, their changes and the plans' types are the same, and they cover the windows. `--plans recorded` allows other settings. |
| the true results | As for the benchmarks: `--keep-truth` ignores changes to the code, and `--truth FILE` takes any output of `reference`. |

So a change to the generator or the emulator empties the cache only if it changes what is counted. One that shows at few switches, such as a single attack's, can go unnoticed: then delete the folder.
At full size the true results cost more than the recording, so compute them once, in shards, and keep them. A degraded result that they lack counts as having rows.

### Faults

`--fault KIND TARGET AT FOR` can be repeated. Times are in seconds, from the first window's start.

| kind | does |
|---|---|
| `kill` | Ends the process, and starts a new one afterwards. The store only stops answering. |
| `pause` | Holds its callbacks and messages until afterwards. |
| `cut` | Loses all messages to and from it. |

A target is `stream-N`, `planner-N`, `store`, or the name of a switch or a site. `check` is told which switches were down, and scores those windows apart. A scenario's own outages are added to these, but `rig` cannot play them on the wall clock. Its slow switches are slow on both clocks. The simulator has subtler faults.

### What is approximated

- **All switches run a window with one program and one set of pins:** those of the switch that was sent most. One that missed a plan or some pins does not suffer for it.
- A switch that starts in mid-window has the whole window's counts, though it says that they are partial.
- A switch is 40 ms from everything. Other hosts and the store are one step apart, which is 5 ms unless `--step` says otherwise.
- A link is one queue, which drops messages past 128 MB. There is no TCP: no handshake, congestion control or resending.
- The store is the simulator's, in memory. It takes no time, and has no elections.
- Delivery is timed to the commit, not to a client.
- CPU times leave out sockets, and the switches' leave out counting and writing pins. Nodes share one decoded copy of each plan, and planners share their training and usage.
  With `--charge-cpu` each of a node's threads has a core to itself, and the times vary with the machine's other work.
- Packets go through the pipeline in slices of 30 ms, as on the wall clock.

### On the wall clock

`--wall-clock` then plays the recording to a real cluster on this machine, and prints its figures in a second column. etcd, the planners and the stream nodes are the product's processes.
Each switch has its own thread, port and TLS connections, and serves cached windows, so it needs no cores for packets. Pins do not feed back, and no delay is added.

### On many hosts

`bench/pack.py` writes a *bundle*: a folder with the programs, their libraries, a cluster file with its credentials, and a recording's plans and tables. It takes the scenario's options as
`bench/experiment.py` does. The counted windows stay behind, and each host counts its own switches again from the tables, which gives the same bytes.

```sh
bench/pack.py kestrel-1000-wide --seed 601 --windows 8 --out bundle \
    --switch-hosts "$(seq -s, -f 'tap%g' 50)" --stream-hosts "$(seq -s, -f 's%g' 40)" \
    --planner-hosts c1,c2,c3 --etcd-hosts c1,c2,c3
```

Copy it anywhere on each host, which needs only Debian 12. It holds all the test cluster's keys. A host with switches can have no other role, and needs an open file for each pair of one of its switches and a stream node. Then run these in order:

```sh
bundle/play count STATE HOST    # on every host, and wait for all
bundle/play run STATE HOST &    # on every host
bundle/play collect STATE 60    # at once, on one; the first window begins in 60 s
needlepoint check STATE/results.jsonl --scenario bundle/scenario.toml --truth TRUTH
```

`collect` prints the Unix time of the first window, by which to time faults, and leaves `stats.json` beside the results. There, each switch gives the CPU time of all its host's switches.
To play again, end the processes and delete all but `STATE/recording`.

### Cost

Measured with release 0.6.0's roles, on 8 cores of a busy 2.1 GHz Xeon. A replay pays only for the nodes, and 3 s for reading a window of 1,000 switches: four windows of `kestrel-1000-wide` took 4 minutes.

| for each window | counting | all nodes | on disk | peak memory |
|---|---|---|---|---|
| `kestrel-surge`: a calm window; one of the surge | 105 s; 260 to 310 s | 3 s; 11 s | 0.44 GB, in calm | 9 GB |
| `kestrel-1000-wide` | 160 to 270 s | 50 to 130 s | 1.6 GB | 44 GB |

### Accuracy

The rig's figures are in the mode `virtual time, live plans`, with all windows counted, and with release 0.6.0's roles. The others are from real, unpaced processes:
those of 0.6.0 for `small-surge`, and 0.5.0's published runs of 20 windows for the rest. [The journal](rig.md#against-the-published-figures) has more, and the gaps.

| scenario, seed | measure | real processes | the rig |
|---|---|---|---|
| `small-surge`, 601, 20 windows | exact share, % | 81.9 | 83.7 |
| `kestrel-surge`, 602, 7 windows | attack rows named in the surge's first window, % | 63.4 | 61.6 |
| | exact share, %; the rig's is projected to 20 windows | 95.8 | 94.0 |
| `kestrel-1000-wide`, 601, 8 windows | million tuples a second: mean; peak | 4.89; 6.85 | 5.14; 6.84 |
| | budget idle while throttled, % | 51 | 49 |
| | degraded results in the first three windows | 953, 421, 267 | **1,338, 904, 601** |
| | exact share, %; the rig's is an estimate for windows 4 to 6 | 69.5 | **60** |

In `small-surge`, cached pins moved the exact share by 1.8 points at most, and the rows named by 3.2, when the budget was halved or quadrupled or previews were turned off.
