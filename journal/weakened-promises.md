# The promises that were weakened

After failing runs, release 0.5.0 had 15 new limits in its manual (L), and promised less than the brief or than 0.3.0 in 27 places (W).
This is where each stands. **Inherent** means that no program could keep the stronger promise. A line that is only a measurement is called a
**figure**: nothing was measured again at full size, so it is neither restored nor known to be broken.

## Delivery

| | 0.5.0 said | now |
|---|---|---|
| W1, W17 | Results are committed, not delivered, within two windows; a second fault can make them late at a client. | **Restored** for `watch`, and for any client that reads two planners: [the fix](bugs/late-at-the-client.md). That a store needs a quorum, and that nodes need CPU and near clocks, is **inherent**: no result may be shown before its commit. Distance and clogged links are below. |
| L6 | With 1,000 switches and 320 stream nodes, results were late and named healthy switches. | **Open:** [clogged links](bugs/clogged-links.md), `CongestionTest.KnownBugResultsAreExactWhileARoundTakesTwoThirdsOfAWindow`. |
| L7, L3's second half | A healthy switch can be named. | **Restored** where [a peer reaches it](bugs/one-switch-out-of-reach.md), or a run began late. **Inherent** where it answers nobody: by the deadline, slow cannot be told from dead. The 0.6 s is a choice, and part of L6. |
| L15 | Only switches may be far away. | **Open:** [far nodes](bugs/far-nodes.md), `TimingTest.KnownBugAResultIsOnTimeThoughAnElectionTakesSeconds`. |
| L15 | A result can be late at a client; pins and changes can start later. | The first is W1, and the last W26. A key that turns heavy at a window's end cannot be pinned before the next begins, which is **inherent**. |
| L8 | A planner's clock jump puts changes off by 5 minutes (also W9). | **Restored:** [the fix](bugs/clock-jump-puts-off-changes.md). |
| L8, L10 | Catching up after an outage takes minutes; etcd needs 8 cores a member. | **Restored** for [windows that no switch holds](bugs/old-backup-backlog.md). **Open** for [held results](bugs/backlog-stalls.md), each of which is a key that etcd must write: `PendingResultsTest.KnownBugTheBacklog...`. The large runs were not repeated. |
| L9 | Joining can take over a minute. | **Restored:** [the fix](bugs/stream-nodes-join-slowly.md). |
| L11 | After a long outage, results name every switch. | **Restored** on virtual time: [the fix](bugs/held-results-replaced.md). The large run was not repeated. |
| W2 | Some windows get no result, or a new one. | **Inherent.** A query that no longer compiles has no answer, nor has `previous` before there is a past. A restore has lost what came after its backup. A replay that filled a gap of years would never end. |
| W26 | A change "usually" starts at the next boundary. | **Inherent:** it cannot start before it is planned, and planning a large request has no bound. The fault test bounds it by the time that the answer took. |
| W20 | A webhook may get up to 1,000 events again. | That some come again is **inherent**, as a post and its record cannot be one step. The number is the price of [not saving after each post](webhook-rate.md), and was left. |

## Starvation and the budget

| | 0.5.0 said | now |
|---|---|---|
| L1, W14 | A light result survives a failover only if its new node has room, it was not heavy before, and the failure was early; one seed in 1,000 may fail. | **Restored:** the allowance and the clause about the window before are gone ([the fix](bugs/failover-in-a-surge.md)). The other two are **inherent**. A node cannot take in more than its share, and a failure 2.5 s after the close cannot be noticed and made good by 3 s. |
| L2, W15 | Reservations hold only if they fit in their node's share. | **Inherent** while each node keeps to its share, which is the brief's "never drown". 0.3.0 had it too, as "if the node's usual needs exceed its share". |
| L3, L4, L5, W5 | Newcomers take room from running queries, and `twins` fails. | **Restored** for the room of a trained first plan's queries. **Open** for [queries that came later](bugs/newcomers-starve.md), `Newcomers.KnownBugTheyTakeNoCellsFromQueriesThatWereAddedBeforeThem`. That file lists every run of `twins`. |
| W13 | A surge can take from a query that it misses. | **Restored** for its tuples, cells, pins and own spills. **Open** for [those that it borrows](bugs/surge-takes-spills.md): `SpillPool.KnownBugAFloodInOneTableCostsAnotherNoSpills`. |
| L12 | The fault test does not ask that `coarse` queries stay exact in a surge. | Not a weaker promise: the brief lets a newcomer be coarse. That one names the keys over its bound was [broken, and is mended](bugs/coarse-drops-victim.md). |
| W16, W22 | Less of the budget may be reserved, and some queries are coarse or refused. | Not a weaker promise: the brief allows both, and the room is what running queries use in a surge. |
| W6 | The share holds only if reports are prompt and not copied. | **Inherent:** a node cannot stop a network from delivering a second's reports at once. 0.3.0 assumed the same. |

## Answers

| | 0.5.0 said | now |
|---|---|---|
| W3 | An entry can cover all keys. | **Inherent** where spoofed sources outnumber the registers and the budget: no narrower entry is true. Why it also happens in some windows [between changes of victims](flooded-distinct-counts.md) is not known. `Starvation.KnownBugAResultKeyedBySource...` shows a first window. |
| W4 | A small clock error moves packets to the next window; drained switches are left out; samples can fail; copies in two files count twice. | **Inherent.** Switches have no common clock, a drain is the operator's order and is listed in the result, a sample is a sample, and two files are two switches. |
| L13 | In some captures, forwarded packets count twice. | **Restored** by [the capture rule](capture-rule.md): frames count at stated ports. Where a file cannot show a copy, a frame is a packet. |
| L14, W18 | Exactness assumes under 68 billion packets a second. | **Inherent** in some form: counters are finite, and a sample's chance of failing grows with the packets. It is 17 times Kestrel's rate, and 0.3.0 had the limit without saying so. |
| W7 | A switch that misses a plan is named; an upgrade has a gap. | **Inherent:** a switch cannot count for a program that it lacks. Results say so, and [shared tables still answer](bugs/missed-plan-shared-reads.md). |
| W19 | A drained switch's packets are not counted. | A changed meaning, kept: the answer no longer depends on whether that switch happened to report. |
| W10 | The emulator is not strict about mirrors. | **Restored:** [the fix](bugs/mirror-rate.md). |
| W11 | Refinement pins keys, and zooms only some tables. | Another design, and no weaker a promise. |
| W27 | Four statements were dropped from the manual. | **Restored** in docs/operations/alerts.md and docs/reference/api.md. |

## Figures

| | 0.5.0 said | now |
|---|---|---|
| W8, W21 | A surge leaves a third to a half of its attack rows unnamed in its first window. | A **figure**. Those rows are covered by `affected` entries, so they are not silent. The failover in W8 is W14. |
| W12, W23 | The surge ran in real time only at a fortieth of the full rate. | A **figure**: the full rate takes about 700 cores. |
| W24 | More tuples a second than in 0.3.0. | A **figure**, at under half of the budget. |
| W25 | "Faults have never made a result wrong" was dropped. | Rightly: testers have since found wrong answers, each with its file here. |

## What 1f5320cc promised

A model that read the manual of 1f5320cc found 19 promises that were weaker than the brief's or 0.6.0's, and 15 places where two pages disagreed. Their numbers are not those above.
**Open** means that the system still falls short, and that [the known issues](../docs/known-issues.md) say so.

| | 1f5320cc said | now |
|---|---|---|
| W1 | Results are on time only under six assumptions, and one slow switch delays them all. | A slow switch is now named at one hard deadline. A quorum and enough CPU are **inherent**. Slow links and slow elections are **open**. |
| W2 | Restores and `--discard` give windows second results, and some queries give none. | **Inherent** for an operator's repair, though the history keeps the first result after a restore. A query that does not run now shows as `failed`. |
| W3 | An entry may cover all keys. | **Inherent** for a missing switch, which may have seen any key. In floods it is **open**. |
| W4 | Results are `exact` despite unrecorded drops, small clock errors and drains. | The first two are **inherent**. Every reader of results now names drained switches. |
| W5 | A switch that joins, leaves or moves loses its long window. | **Restored**, but **open** for a change of site. |
| W6 | Only reservations are safe from starvation. | That a surge throttles what it hits is **inherent**. Newcomers' harm beyond a reservation, and the price of CPU time, are **open**. |
| W7, W14 | Messages that nobody grants can exceed a node's share. | Unchanged. No fix was tried, and none was shown to be impossible. |
| W8, W17, W18 | Rates and exact shares are lower than were claimed. | **Figures.** |
| W9, W10 | Work goes on until 4 s, and a flooded run stops at 2.6 s. | The deadline is 3.5 s, which leaves time for a failover. The earlier stop stays, as that run must ask for its pins. |
| W11 | After a full stop, most switches must be up. | **Open.** |
| W12 | Flooded queries name victims "in equal steps". | Each step doubles what a run has had, so a run that has had little comes first. Keys now also take turns. |
| W13 | A burst gets a fortieth of the pool of spills. | **Open.** |
| W15, W16 | A policy can drain, and alerts can be suspected. | These describe features. |
| W19 | Several known issues have no failing test. | **Open** for those marked †. |

| | the pages disagreed on | now |
|---|---|---|
| X1, X4, X5, X9 | starvation, the meaning of `throttled`, light results after a pause, and a change of site | The promises stand, and the bugs that break them are **open**. |
| X2 | how much of the budget is reserved | Results names the first request's larger share too. |
| X3 | the order in which victims are named | It is by price for worth, and both pages say so. |
| X6, X7, X8, X10, X15 | revocations after a restore, clocks, second results, and the store's quorum | The broader sentence now has the other page's condition. |
| X11 | the room for inspections | **Restored:** no other query can take it. |
| X12, X13, X14 | exit status 3, status 410, and `in_port` | The wrong sentence is corrected. |
