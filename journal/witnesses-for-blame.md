# A switch is named only with a witness

## The problem

[One rule for naming a switch](naming-a-switch.md) still went by one node's timings of one link, and the first commit still won. So a switch that paused again and again went unnamed in up to 37% of results, and 17 of 10,000 simulated runs named a healthy one.

## The rule

**A wait counts against a switch only if the switch admits it or another node meets it too, and no node hears the switch meanwhile.** `Links::IsAtFault` and `Links::IsConfirmed` are the rule.

- A switch answers a pull that expires before its seal with `unsealed`. That is within the pull's credit. A switch that says so is late and not overdue, so nobody is asked about it, and a node does not think itself cut off when most switches seal late.
- A ping lists all the switches that are slow or overdue, and the pong says of each that it answers, that it does not, or nothing yet.
- A peer that hears the switch restarts its silence. So "silent" now means that no node has heard it for 3.4 s. A probe or a preview starts that wait only at the next close.
- A run keeps the stalls that held up its own questions, and names those switches if it runs out of time. A helper does the same, so the owner no longer checks it.
- The first answer is due at 3.1 s. After a late answer that leaves under 0.8 s, the next is due in a round trip. This keeps the promise that a seal by 3 s is never named.
- A throttled result waits for the deadline if the owner has been cut off in that window, or a predecessor is alive. A result whose doubtful past came from a losing run is made again, [unless it is late](bugs/outage-drops-held-results.md).

A node still goes by its own waits if it has no peers, if they have been silent for 2 s, below protocol level 4, and at the last resort if no peer reaches every switch. Without a name, that last result would have no suspects.

## What went

| gone | it was |
|---|---|
| `Coordinator::CheckUnheard`, `PeersAreOverdue`, `Links::Answers` | The owner's check of its helpers, which shared a counter with the division of parts. |
| `Coordinator::BlameSlowLinks` | It named every switch with a stall in the link's history, even in a later window. |
| `Links::MayBeCutOff`, `Questions::MostOweSince`, `Questions::LacksMostSwitches` | Three guesses that the node might be cut off. |
| The second probe from 2.7 s on | It found out whether a late switch is alive. |
| The guard for a successor that has heard nothing | One of the races between a worse and a better result. |
| The limit of 16 switches in a ping | |

Counted as before, by the declarations in the headers of src/stream, with `std::optional<bool>` as a predicate:

| | before | after |
|---|---|---|
| predicates | 111 | 108 |
| fields of `Timing` | 32 | 32 |
| functions that give a time | 39 | 41 |

**So there are fewer predicates, but no fewer delays.** `Timing::LatestSeal` is a new delay, and `Links::StallSince` a new measurement. The fall is small, because each of these guards was taken out in turn and a test then failed:

| guard | the test that needs it |
|---|---|
| An isolated node makes no result that is still on time. | `ReturnTest` |
| A node that was isolated forgets what it knew of its peers. | `ANodeThatWasCutOffTakesNoQueryFromThePeersThatSeemedSilent` |
| `Peers::MayOnlyQueue` | `NodesAtTheFrontOfTheQueuesLeaveThoseAtTheBackTheirQueries` |
| Silence is forgiven when most switches return. | `ANodeWhoseFirstAnswersAfterACutAreSlowAwaitsTheLastSwitchToReturn` |
| A backlog does not wait for silent peers. | `MostSwitchesDownTest` |
| Nodes that are all cut off wait until 2.6 s. | `StandbyOfManyTest` |

## The simulator

| seeds | failed at f6d06f37 | failed with the rule |
|---|---|---|
| 1,500 with slow switches, from 3300000 | 8 | 3 |
| 1,000 mixed, from 2200000 | 3 | 0 |
| 1,000 new ones with slow switches, from 3500000 | not run; 0.4% of others | 0 |

**The first two rows were used to tune the rule,** and ran on builds shortly before the last. The third ran once, on the last. Of the 11 that failed before, and 15 that [an older page](bugs/slow-seeds-name-a-switch.md#still-open) lists, three still fail. The other 13 of [the 24](final-runs.md#10000-new-seeds) lie in ranges that were not run again.

| still failing | why |
|---|---|
| 3101059, 3200386, and the older 2030069 | A result is throttled within its reservation in a takeover. A reservation holds no tuples, which is the scheduler's fault. |
| 30005 | A takeover in a surge delays a result of the successor. |
| 3301218 | Packets are lost just after a seal that was 2.5 s late, and the switch is named. |
| 3300269, which is new | A node is cut off for 0.6 s just as most switches seal, and the result says `deadline`. |

These are the tests `TakeoverSeeds.KnownBug…`. Seeds 3301262 and 3100298 failed in some builds and passed in others.

## What failed

- **Asking peers about a switch as soon as it is a round trip late** would confirm stalls of under 1.2 s at idle peers too. Their probes clogged slow links, and four tests of congestion failed. For the same reason, a peer probes nothing for a node that misses most switches.
- **Taking a peer's word that it hears a switch whose last answer was slow** cleared the pausing switch. The peer had heard it at the same moment as the node. Only a word after 0.6 s of waiting counts.
- **Forgetting a peer's word after 2 s** let a node with a broken link take its queries back whenever the switch paused, and name it.
- **Waiting 0.6 s before a node believes its peers** put the takeover at 3.0 s, when the next window's slow switch had paused. It is 0.2 s now.
- **Dropping the new grace after most switches were late** made two of 600 seeds fail. It stays.
- **A pull of its own for each window's questions,** so that catching up never waits for the next seal, did not mend seed 3300269, and a test of congestion failed.
- **A report of the switch's own stalls** was not built. It would clear a switch whose link stalls for every node, so peers are needed anyway.

## Costs

- A late switch sends one more report for each probe that expires, about three a second to each node that waits.
- Pings list every dead switch, and are also sent about slow ones. Silent switches get their 32 probes in 0.3 s beside those of the others.
- If no node reaches every switch, results come at 5 s, where they came at 2.6 s.
- A throttled result comes up to 1.1 s later while its owner is alive but cut off.
- A first stall of 0.6 to 1.2 s is not confirmed if the three peers have no questions of their own. A result that runs out of time by such stalls alone says `deadline`.
