# One rule for naming a switch

## The problem

About one simulated run in a hundred with slow switches [named a healthy one](bugs/slow-seeds-name-a-switch.md), and so did a test in which all switches turn slow at once.
A result named any switch that had owed an answer for 0.6 s, and a late seal looks just like that. So each way for a run to end needed its own guard, and each earlier fix had added one.

Tracing the seeds showed three causes, and none was in a run's end.

| seeds | cause |
|---|---|
| 3020169, 3020235, and probably 3020065 | A node paused while a switch was late for one window. It woke to ask about the next, for which the switch was late too. The two waits added up to 3.4 s, so the switch seemed silent. |
| 3020147, 3000747 | A successor's pull also carried the next window's questions, and waited for that seal. The wait was held against the earlier window. |
| the test | The first slow answers were judged as they came, before the node had learnt that all links were slow. |

## The rule

**A switch is at fault if it is silent, or takes longer than the patience for an answer that it could give.** It could once it has shown that it sealed the window, or 3.4 s after that window's close.
A link remembers the earliest window that it owes, and probes ask about that one, so two late seals no longer add up. The patience is that of the moment of judging.

`Links::IsAtFault` is the rule. A run that ends takes back its questions to all other switches, and says `throttled` if it lacked tuples, or else `deadline`. The owner uses the same rule for its helpers' reports.
`IsExcused`, `Excuse`, `HasStalled`, `LacksOnlyTime`, `WhyStopped` and a second choice of the reason in `Finish` are gone. A run still waits for first answers, but only because it has no upper bounds without them.

Two more changes came with it.

- **The window after a missed deadline.** A switch that is over 3.4 s late goes on counting if that spares the next window, but the nodes took it for dead, and named it there too. From 2.7 s on, probes now come with one that names no window. A switch that answers that gets twice the wait.
  The cost is that a switch which is alive and never seals holds up two results in three, where it was every other one, by arithmetic. Queries with `previous` still cannot be exact after a window that was given up.
- **A helper's part ends 80 ms before the deadline,** so that its findings arrive by then. A divided query took 3.54 s when a switch died, which was the deadline plus that way.

## What failed

- **Sending the probe without a window in place of the usual one** cost seed 3000278 the one probe that came in time after a cut.
  That seed passed by only 20 ms before this work too, and failed again with the next change of timing. So from 3 s until the wait ends, probes are now four times as frequent.
- **Naming nobody at the last resort** failed the test in which most switches and all peers are really down. Now only a node that has heard no switch at all names nobody. In seed 3000075 such a node had won a race by 20 ms.
- **Merging `PinsDue` into `naming_end`** at first let a node that is cut off end at 2.4 s, while its peers still waited for most switches. It then named them all, in seed 3030215. It has its 2.6 s again.
- Seed 3000747 came back in another form: a successor with no tuples gave up at 2.4 s, just before the owner's exact result. A successor that has heard nothing now goes on to its deadline. **That is a new case,** and we found no rule that covers it.

## Fewer delays

A predicate is a `bool` function in a header of src/stream. A delay is a field of `Timing`, or a function there that gives a time. Release 0.7.0 has 113 and 68. This work began at 111 and 72, and left 108 and 67.

| gone | now |
|---|---|
| `PinsDue`, at 2.6 s | `naming_end`, at 2.4 s. A run that went on without a switch gets one more round trip. |
| `last_start`, at 2.25 s | The 2 s after which no part is begun again either. |
| `announce_delay`, at 0.6 s, and `overdue`, at 0.7 s | `store_patience`, at 0.7 s |
| `DeadlineFor` and `TupleBudget::span` | They had one caller, and one value. No rule went with these two. |

## Why the slowest 1% are slow

From the rig: `kestrel-storm` and `kestrel-slow` with 200 switches and 64 nodes, **at a twentieth of the packet rate**, on seed 7411 for 7 windows. It used virtual time and recorded plans, once each, and **answers were not checked**.
The storm's p99 was 0.43 s there, so this shows causes and says little of the target.

| wait | cause | outcome |
|---|---|---|
| budget, in the first window | Nothing is pinned yet, prices are guesses, and two queries are divided in mid-run into 64 parts each. One node's runs waited up to 0.73 s. | Open. |
| budget, afterwards | It happened once. One victim's distinct count was just over its threshold, so its proof took 25,500 tuples. One key cannot be divided, and its node had 17,800 of its 31,250 left for that second. It waited 0.8 s. | Open. A node's own results take about a third of its share, so few others had the room. Such a proof must be divided by element. |
| start | Only parts that were divided in mid-run, which begin 0.17 to 0.37 s after the close. | That is the first two rounds, counted under another name. |
| many rounds | A part without hints names its keys first, and read one key at 9, 7, 5, 5, 3, 3 and 2 switches in seven rounds. | Fixed: a run that has the tuples stops naming once a round is under a tuple a switch. Two results took 0.41 and 0.45 s for 0.86 and 0.88. |
| many rounds, with slow switches | The next window's runs are set up at 2.6 s, before the slowest end, and so get hints that are a window older. Two queries took four windows to come down to one or two rounds, in place of two. | Open. |

With the shorter naming, `small-surge` on seed 8102 had 1,148 exact results of 1,196 and 13,727 rows, against 1,148 and 13,729. `small-hostile` had 1,109 and 18,297, against 1,110 and 17,911.
