# One time for the cluster

## The problem

Stream nodes and planners each voted on whether to trust their own wall clock, in two schemes that many bug fixes had patched.
The stream node's had three ballots, three kinds of vote and three standings. An independent model tester still broke 0.6.0 three ways, on real processes:

| fault | 0.6.0 | now |
|---|---|---|
| Every clock is a day ahead for 10 s. | Results stored 28,791 windows ahead. 0 of the next 4 exact. `status` exits with 0. | None ahead. 4 of 4 exact. |
| The stream nodes and planners boot 2 h ahead, and hear no switch for 45 s. | 2,391 ahead. A result of 69 s before is deleted. | None ahead. 3 of 3 exact. The result stays. |
| They step 2 h ahead with one switch of four, cut off from the rest. | 2,390 ahead. `status` blames the three healthy switches. | None ahead. 4 of 4 exact. |

A vote among wall clocks cannot help when they share one time source. And every scheme needed a last resort, "with nobody to ask, believe yourself", which is where the future was spent.

## The rule

Nodes no longer judge their clock; they do not use it. `ClusterClock` keeps an offset from the steady clock. Each answer of a switch bounds that offset from both sides, and
the offset moves only when most switches are certainly past it, or certainly before it. A switch reports the time that it carries on its own steady clock, from the last moment
at which its wall clock agreed with the cluster. So a step of every wall clock moves nothing.

A new node needs a first value. In order of strength: the time that most switches carry; the planners' time in the store, while it still advances; the wall clocks of most switches and its own.
Without any, it counts on from the last stored time, which is a lower bound.

## Options

None of these was built; each failed on paper against a case that has a test.

| option | why not |
|---|---|
| Keep the votes, and ask for most members after a leap. | Mends the third fault only. In the first, all members agree. |
| The switches' median wall clock, with a ceiling from the node's steady clock. | A node that restarts during the error has no ceiling. One whose virtual machine was frozen has a wrong one for good. Carrying the time in the switches mends both. |
| Accept a leap once it has lasted some minutes, or slew towards it. | A time source can be wrong for longer. At 0.2%, an hour's error commits windows 7 s early, and takes another hour to undo. |
| Peers vote when no switch is heard. | Two clocks that disagree look the same whichever is wrong. The stored time needs no vote, as it is only ever too early. |
| A planner that is not sure dates a change by that lower bound. | After a stop, the change would start before it was asked for, with every clock right. It answers 503. |
| Let a later plan supersede one that lies far ahead. | The plan log and its followers rely on first windows never falling. `set-time` does it once, and restarts them with a new epoch, as a restore does. |
| Count retention in windows that have results. | A cluster that only runs a query now and then would keep results for days. The stored time records its leaps, and nothing expires for one retention after one. |

## What it costs

- A real correction of all clocks by over 0.25 s needs `set-time`. Until then results name every switch. No rule can tell it from the first fault.
- After a stop of everything, over half of the switches must be up before results are current or changes are taken. In 0.6.0, half were enough for results, and none for changes.
- After such a stop, the time is agreed 1.4 s after a node starts, as it must first see that no planner stores it.
- Each planner asks every switch every 2 s, and writes one key a second. In return a change no longer waits a round trip to the switches.
- More code, not less: about 600 lines net outside tests, of which `set-time` and its rewind are 360.
- A slew that most switches share is followed, since Linux slews its steady clocks too. It loses no window, as the time never goes back.

## Wrong guesses

- One-way time stamps seemed enough, as each is a lower bound. But after a pause they all look old, and the time would go back. An upper bound needs a round trip.
- A strict majority for a new node failed `LongStopTest.ResultsCatchUpThoughHalfOfTheSwitchesAreGone`. Half are enough if they carry the time and agree with the node's clock. Half that have just booted are not.
- The first test for a leap compared with the settled mark too. Stream nodes can move that before any planner is up, which hides the leap.
- A replay that jumps over gaps could be read on both sides of a jump. Such replays use the host's clock.

A [review](bugs/cluster-time-review.md) found seven more faults.

## Tests

`ClockErrors` in `src/sim/recovery_test.cc`, `src/planner/time_keeper_test.cc`, `src/planner/rewind_test.cc`, `JanitorTest.ABootWithEveryClockAheadAgesNoResult` and `tests/clocks_test.py`.

## Details as built in c54366f8

### A failure

Stream nodes and planners act by the cluster's time, and not by their hosts' clocks. Each of a switch's answers tells its clock and the time that it carries,
even when the question came too early or too late. An answer counts only if that clock agrees with the cluster's time.

## Details as built in 0.8.0

### Wrong clocks, and starts

| if this is over 0.25 s off | then |
|---|---|
| a stream node's or a planner's clock | Nothing changes while the cluster runs, as the node takes the time from the switches. After a stop of the whole cluster, [it matters](../docs/operations/time.md#when-a-node-starts). |
| a switch's clock | Results name it as `switch_missing` until its clock is right. |
| most switches' clocks, or every clock | The same, and `status` reports the difference. Results stay on time. |

The cluster follows drift, steps under 0.25 s, and a slew that most switches share, as those are how NTP corrects a clock. It does not follow switches back whose virtual machine was frozen.

A stream node or a planner that starts takes the time from the switches. After a stop of the whole cluster, over half of the switches must be up for that. Drained ones count only if all are drained.
Their clocks must also agree with the node's own, which must not be earlier than the last time in the store. If the switches are behind both of those, the node goes by the planners' stored time.

When the time then leaps ahead by over 30 s, the store expires no result by age for one `retention`, so that readers can catch up.

`set-time` gives the nodes 10 s to answer, and refuses unless that host's clock agrees with most of the switches that answer.
Results that were stored under a wrong time that has since passed keep their windows.
