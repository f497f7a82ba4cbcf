# Pricing CPU time

## The problem

Admission counted tuples and the switches' room. A query on an empty prefix takes next to none of either, so a cluster on two cores admitted 4,000 of them, and [its older queries got no results](bugs/newcomers-starve-older.md).
Hosts differ by a factor of three, and the nodes get faster from release to release, so any table of constants would soon be wrong.

## The design

[The manual](../docs/internals/planner.md#cpu-time) has the rule. Each stream node reports the CPU time of its own thread and of its process, its cores, and which nodes share its host. Every planner keeps a mean of about ten windows, and a request takes that mean with it.
So admission stays a pure function, and a plan that is only laid out again is never refused.

| option | verdict |
|---|---|
| Constants alone | A join near the work limit costs a thousand times a count, with the same tuples. |
| The measured CPU for each result | With one query, the node's idle ticks would be its price, and Kestrel's 500 would be refused. |
| **What was measured, plus list prices for the rest, scaled by the measurement** | Chosen. The list prices weigh as much as a twentieth of a core, so they decide in an idle cluster and hardly count in a busy one. |
| The host's idle time | Not built. Another program's minute of work would refuse queries, and no test could repeat a verdict. |
| An equal part of the host for each of its nodes | By arithmetic, it refuses Kestrel on one machine of 32 cores, which holds it. |
| How long commits take, as the store's load | Not built. Members that are far apart look the same as busy ones, and so does the end of an outage. |
| Admitting the excess as coarse | A coarse result costs the same questions and the same commit. |

The store's price is therefore a setting. It is the one part that is not measured.

## Figures

Real processes on two cores of a busy Zen 4 host: three members, three planners, three stream nodes and four switches, with 50 counts. One run, in which the older queries' results were all exact, within 0.7 s.

| cores in use | etcd | planners | stream nodes |
|---|---|---|---|
| before | 0.48 | 0.08 | 0.04 |
| with 1,469 more counts | 0.65 | 0.12 | 0.19 |
| for each result and process, µs | 118 | 27 | 305 |

The first guess for the store was 400 µs, from the slower host of an earlier study, where a result took 0.6 to 1.5 ms of all three members together. It refused 2,531 of the 4,000 with half the CPU idle. The default is now 150 µs, which admits 3,309 of them. The older queries' 850 results were then all exact and on time.

**A bug.** The mean at first stood for whatever time had been reported. A node that reports on two windows in one step is busy for all the microseconds between them, so a new planner refused queries for a window. The mean now begins at 0, with its full weight.

## What it leaves out

- A cluster's first queries come before any measurement, and starve no running one.
- An edit is never refused for CPU time, unless it shortens the period.
- The mean hides one node that is busier than the others. There the oldest queries go first.
- Switches that share a host with stream nodes are not charged to it, and a container's quota is not seen.
- The simulator's computing takes no time, so `CpuPrice` there charges the node's meter for each result. Only `tests/cpu_admission_test.py` runs short of real CPU time.

## Details as built in 0.8.0

A new query is refused if, with it, one of these would be over three quarters busy. Edits, inspections, a cluster's first queries and unpaced replays are not priced.

| what | has | is charged |
|---|---|---|
| the stream nodes | a core each, for the node's own thread | What they measured in about the last ten windows. Queries that have not run yet are priced by their results, switches and tuples, at the rate that was measured. |
| their hosts | the cores that those nodes may run on | The same for all their threads, and the store's price for each member of etcd and each planner there. |
| each member of the store | two cores | `result_microseconds` for each result. |

If CPU time still runs short, the oldest queries go first: their runs begin first, their costly steps are computed first, and their results are committed first. The newest are then late, or `deadline`.
