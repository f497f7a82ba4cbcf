# Drained and removed switches judged a stream node's clock and links

**Found by** an independent model tester, as three leads from reading. Each was reproduced on virtual time, and none on separate processes.

| with | it showed as |
|---|---|
| 3 of 5 switches drained, and their clocks 5 s off | no results at all |
| the same, and the node's clock as wrong as theirs | results for windows that had not closed |
| 3 of 5 drained and off | every node took itself for cut off and declined parts, so a heavy query was throttled in every window |
| 3 of 5 removed and off, and a query with `previous` | the next result came at 5.3 s, `throttled`, and named no switch |
| one switch, two stream nodes, and one node's clock drifting | that clock was trusted against both others |

**Cause.** "Most switches" had four definitions. Three counted drained switches, and those of a run compared the switches that it asked with the members of today.
A node that doubted its clock did not follow the plan, so it could not have learnt of a drain. And the rule for ties, which wants two peers, also applied when the only switch dissented.

**Fix.** One list, `planning::WitnessesIn`: the members that are not drained. Only they vote on the clock of a stream node or a planner, and "most" always means most of them.
One peer is enough when the switches' vote is already against the clock.

**What cannot be known.** With one switch, and stream nodes that all drift together, it is one clock against another. Results then go on, and name the switch.
To stop instead would let one switch's clock stop all results.

**What failed.** A node that had just started kept, for 6 s, the votes that drained switches cast before it had read the plan. They are now taken back.

**Tests.** `WitnessesTest`, `NodeClock.TheOnlySwitchAndOnePeerOutvoteAClockThatHasDrifted` and `SchedulerTest.ADrainedSwitchIsAskedTheTimeOnlyForItsReturn`.

**Its reviewer saw two things, once each.** With the switches in service dead or wrong, healthy drained ones could not be undrained, as they no longer outvoted them. A request that undrains now also asks the switches that it undrains.
The first mend asked all members, so that drained switches with wrong clocks refused a good one's return (`SchedulerTest.SwitchesThatStayDrainedHaveNoSayOnAnothersReturn`).
And if every switch is drained, they all vote again, so wrong clocks among them stop results, as they did before this fix, until a good one is undrained.
With no witnesses at all, a node that had been paused could never trust its clock again, and a plan does not say which switches were drained last. [One time for the cluster](../cluster-time.md) closed that: a node carries the time through a pause, and needs no witness. The tests are `Witnesses.NoDrainedSwitchJudgesAClock` and `ClockErrors.EverySwitchIsDrainedAndWrong`.
