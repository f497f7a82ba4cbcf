# A window's timeline

## The problem

At full size the main job was 5% and 55% exact, and its median result took 2.4 to 2.8 s. The product could not say why. Finding that everything waited for one switch took a patch that logged each round to a file on every host,
and a script to join 122 hosts' files. That patch also logged no round that gave up on a switch, which were the rounds that mattered.

## Where the records go

| option | for | against |
|---|---|---|
| Write them to etcd | They would outlive a planner. | 391 kB a window at 2,000 switches and queries, by the one path that every result waits for. |
| Keep them at each node, and ask on demand | Nothing is sent until someone looks. | A reader needs 2,128 connections, a dead node's records are gone, and the metrics would ask at every scrape. |
| Put a switch's seal in its reports to stream nodes | A report is one tuple, whatever it holds. | Every node gets every seal, and a switch that is too slow to be heard is the one whose seal is lost. |
| Put it in the switch's request for plans, and a node's records in its usage report | No new message leaves a switch or a node, and both already go to three planners. | A seal waits up to a second. Planners must pass seals on to a conductor, and to each other if there are over three. |

The last was built; the others were only reasoned about. A planner joins runs to commits by query and node, so parts on other nodes needed no change of their messages.

## How a run's time is split

The patch took a timestamp at each step and subtracted them afterwards. That breaks whenever the steps change, and they were being changed: rounds now go on without a slow switch, and catch up.
So a run is in one state at a time, which `Job::NoteWait` reads off after each of the node's steps, and its waits add up by construction. The same hooks and tests held before and after that change.

A switch's lag is counted on a clock that runs only while the run waits for switches. Otherwise the switch whose credit came last would be blamed for a short budget.

## What was wrong at first

| what it said | why | now |
|---|---|---|
| A result that lacked a switch was exact. | It took the run's usage, which goes only by the rows. The tests compared times with the store's, but not the status. | It takes the line's status, and the simulator's tests compare that too. |
| A switch was last by the length of a node's pause. | The pause fell between two answers. | Any gap of over two ticks between a run's events counts as computing. |
| In a surge, the slowest results waited 1.5 s for a takeover, with no node down. | Their parts had been handed back and divided, and only the last run was known. | Runs that are handed back are reported too. Only the wait for the first run is a takeover. |
| In a healthy window, a switch was last by 11 ms. | The bar for naming one was a tenth of the typical result's time. | It is a fifth. |

Shrinking each window's vectors once it was final was expected to save a third of the memory. It saved nothing (90 and 91 MB), and was dropped.

## What it costs

The shares are of `perf` samples in the timeline's own functions and in the coding of its records. Each is from one run, on a busy 32-core machine.

| run | switches | stream nodes | planners |
|---|---|---|---|
| `small-storm`, 20 windows on the wall clock, with call stacks | 1 of 17,575 | 19 of 4,505, or 0.4% | 14 of 10,037, or 0.1% |

In the simulator, with 2,000 switches, 128 nodes and 250 queries, it took 0.2% of all samples. That is 0.7% of those in the stream side's own functions, and the simulator has no sockets or TLS to add to them.
One more reading of the clock for each answer is not in that. All of the cluster's readings came to 0.5% of the samples. That run named its one dead and one slow switch, and had all 1,999 other seals.

`build/timeline_bench SWITCHES NODES QUERIES` times the timeline's code alone, with two rounds for each query:

| switches; nodes; queries | CPU at a node, a window | at a planner | a planner takes in | and holds | one window as JSON |
|---|---|---|---|---|---|
| 200; 64; 500 | 0.04 ms | 0.9 ms | 83 kB | 100 windows in 28 MB | 283 kB in 5 ms |
| 2,000; 128; 2,000 | 0.8 ms | 5.6 ms | 391 kB | 66 in 90 MB | 1.4 MB in 35 ms |
| 2,000; 128; 10,000 | 4.3 ms | 28 ms | 1.6 MB | 18 in 135 MB | 5.3 MB in 145 ms |

The cost at a node is for each answer, so its share will grow as answers get cheaper. If it nears 1%, `RunTimer::Heard` need only read the clock at half, nine in ten and all of a round's answers, and for stragglers.

## What it cannot tell

- A switch that sealed late with little CPU may have waited for a lock or for a core. The time that its threads stood in the kernel's run queue would tell those apart.
- A node's short delays in reading answers count as waiting for switches or for the store.
- Catching up with a slow switch counts under `later_halves`, and not against that switch.

## Details as built in 0.8.0

A planner keeps the last 100 windows in full, as far as they fit in 400,000 seals, runs and results, which take 90 to 140 MB.

A switch's report is about 45 bytes a window, inside a message that it sends its planners anyway. Stream nodes take in no tuple for it, and nothing is written to the store.

### Degraded results, for an operator

For `overflow`, `throttled` and `coarse`, `query why` also says whether the query is short of registers, spills or tuples, and which change should make it exact. `query explain` says so too, if the plan foresees it.
Crowded cells cost tuples, so too few registers often show as `throttled`.

| reason | usually means | do |
|---|---|---|
| `switch_missing` | The switches that it names are down, cut off or behind, have a wrong clock, or lost packets. A healthy switch can be named for several windows if one stream node gets no answer from it for 0.6 s. | Read their logs, and check NTP and their links. Meanwhile `suspects` has the answer from the other switches, and attacks raise [suspected alerts](../docs/operations/alerts.md#suspected-alerts). |

For planned work, drain it first, and keep it running until the window that the command names has its results. That is the end of the longest [window](../docs/reference/language.md#longer-windows) that is open, or of the last that reads it by `previous`.
