# Going on without a slow switch

## The problem

At full size on the wall clock, nine in ten switches had sealed a window after 0.08 s, and the median result took 2.4 s. Only 5% and 55% of the results were exact, in two runs.
Each round waited 0.6 s for a late switch. After 2 s the result named it as missing, though 1.5 s remained until the deadline.
That wait grew with the link's own lag, so the slowest switch got the most patience. A late seal counted as a slow link, which then got fewer probes, and the blame for results that ran out of time.

## The design

[The manual](../docs/internals/architecture.md#a-slow-switch) describes it. It changes no message, so it works with switches of the last release.

- **A run could already take a switch back,** so the ledger did not change. The work was in deciding when to go on, and in keeping the way back open.
- **One class judges links,** by what a switch owes and by its last answer alone. After a late seal, the waiting probes are answered together, and the newest has hardly waited. A slow link delays them all alike.
  The lag that prolongs waits is the median link's, in one window. Before, it was the median of each link's worst in four windows, so switches that were late in turn looked like a slow network.
- **A credit is renewed when the switch has sealed.** A probe of one tuple waits at the switch, and the question follows its answer. That costs a round trip.
  Keeping the question alive instead would hold its credit throughout, and was not built.
- **The wait is 3.4 s.** At 3.2 s, a node that lost one probe around 3 s named a switch that had sealed at 2.5 s.

`Leeway`, `Laggards`, `IsStuck`, `IsStraggler` and `ExpectedLag` are gone, and `Job` has 26 predicates for 35, as those about switches moved to `Questions`. The folder as a whole has about as many as before: 112 for 113, and 68 delays for 68.

## Figures

These are from the rig, on virtual time with no CPU charged, one run each. **Their answers were not checked.** The simulator and the property test check answers.
The *half* network has 100 switches, 250 queries, 32 nodes, 500,000 tuples a second and 40 million packets a second, for 8 windows of the storm on seed 7101. The small ones use seed 7102.
Times are seconds from the close.

| network | late switches | waits | exact, % | p50 | p99 | thousand tuples a window |
|---|---|---|---|---|---|---|
| `small-slow` | one, by 2.4 s | as before | 80.2 | 2.53 | 2.69 | 14 |
| | | 3.4 s | **99.8** | 2.53 | 2.85 | 14 |
| | | 0.4 s | 0.5 | 0.43 | 0.69 | 12 |
| `small-surge` | none | as before, or now | 97.2 | 0.07 | 2.63 | 46 |
| | one, by 2.4 s | as before | 78.0 | 2.53 | 3.52 | 34 |
| | | 3.4 s | **95.1** | 2.53 | 3.52 | 37 |
| half | none | as before, or now | 99.8 | 0.09 | 0.62 | 150 |
| | two, by 2.4 s | 3.4 s | **99.7** | 2.53 | 2.93 | 182 |
| | | and no sweep is awaited after 2 s | 99.7 | 2.53 | 2.69 | 181 |
| | | 0.4 s | 0.9 | 0.43 | 0.75 | 174 |
| | 15, by 1.2 s, others in each window | 3.2 s | 99.8 | 1.33 | 1.81 | 171 |
| | five, by 2.5 s, others in each window | 3.4 s | 99.6 | 2.63 | 3.35 | 187 |
| | | and no sweep is awaited after 2 s | 99.7 | 2.63 | 2.87 | 189 |
| | five, by 2.95 s | 3.4 s | 87.1, and none named | 3.08 | 3.52 | 184 |

Only the rows that say so have the rule on sweeps. The next window's first pulls leave at 2.85 s and wait for its close, and every other round used to wait behind them.

**The short wait is the roll call,** which names a switch that has not answered by 0.4 s. It delivers six times sooner, but no result is exact while any switch is slow, and early alerts are as prompt without it.
So waiting is the default, and the roll call is `[stream] switch_wait = "400ms"`. Both were later measured on [a part of `tier1-2000`](rounds-in-one-object.md#2000-and-5000-switches).

On real processes, one of 20 switches was stopped from 0.1 s before each close until 2.4 s after it. All results were exact, against 80% before, and the median alert came after 0.27 s.

## What it costs

- A switch that dies is named at 3.4 s in its first window, and not at 2 s. The next window's results come at 0.45 s.
- With slow switches, the half network takes a fifth more tuples and twice the stream nodes' CPU. We have not profiled that. The waiting runs are looked at in every step, which is the likely cause.

## What failed

- **A node that is cut off while it waits** asks no other switch, so it named the slow one. It now ends no such run while most switches are late or a peer hears more, until a round trip past the deadline.
- **The tuples that were held back** were counted from the open questions. So they vanished while the run computed on the late answer, and others took the room. They now last until it is priced again.
- **Probes at most 1.8 s apart** kept clogged links from draining. They are further apart again where most links have a queue.
- **A pull for each unsealed window** cost more than it gained: see [the open seeds](bugs/slow-switch-and-node-faults.md).
- The new tests also showed two older bugs: in [the second pass](bugs/second-pass-forgets-late-switch.md), and in [committing a backlog](bugs/backlog-writes-kept-rows-twice.md).

## Details as built in 0.8.0

A round waits 0.2 s for its answers, and for as long as they keep coming. It then goes on without the switches that are late, unless those are most. The first round does not wait at all for one that was slow or overdue in the last window. The run takes their traffic to be none, and does all that it can with the others.
That only chooses the questions: a result has no upper bounds while a switch has not answered.

The late switch's question stays open, and a probe waits at the switch for its seal. When that is answered, the question is sent again with a new credit. Further rounds ask the switch what it has missed, and the others about what it has raised.
The run holds tuples back for those rounds, and sends its pins at 2.3 s if it is still waiting. So a switch that seals up to 2.5 s late costs only time. One that seals up to 3 s late may leave a result to the deadline, but is not named.

One class judges each link (`stream/links.h`), by how long it has owed an answer and how long its last one took. After a late seal or a pause the newest probe has hardly waited, so neither is taken for a slow link.

| state | the switch | what follows |
|---|---|---|
| late | has owed an answer for 0.2 s | Rounds go on without it. |
| slow | took over 0.6 s for its last answer | It is at fault. |
| overdue | has owed an answer for 0.6 s | The node tries the other switches and asks its peers, as it may be the one that is cut off. |
| silent | has owed an answer for 3.4 s, or for `switch_wait` | It is at fault, and nothing waits for it until it answers a probe. If it has shown that it is alive, the wait is twice as long, so the next window can be exact. |

A switch is also at fault if it takes over 0.6 s for an answer once it has sealed that window, or should have. A result that lacks a switch's answers names it only if it is at fault, however the run ended.
