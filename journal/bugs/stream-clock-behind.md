# Stream nodes with a wrong clock blamed every switch

**Found by** the `record` tester, a model. The case of a clock that is ahead was a lead from reading.

**How it showed.** Both stream nodes' clocks stepped back by 1.5 s. Five windows were committed empty, with all eight healthy switches
named as missing. A lone node that was 2.8 s ahead committed windows before they closed.

**Cause.** A node learns of its error only from the clock in a switch's report. A pull from a node that is over 0.8 s behind arrives
expired, and one from a node that is far ahead expires while it waits for the seal. The switch dropped both in silence, which looks
like a dead switch. The test showed two more ways: peers on the same host vouched for each other and outvoted two switches,
and one switch could never outvote a clock that had been right.

**Fix.**
- A switch answers a pull that comes too early or too late with its clock alone, at most five times a second for each node.
- Only switches vote. Peers confirm a clock only while no switch is heard.
- One switch is enough against a clock whose own leap explains the difference.
- Switches' silence is forgiven while the node distrusts its clock.

**What failed.** At first a peer's agreement still cleared the record of the leap. An idle successor then trusted its clock, and blamed the only switch.

**Cost.** Two fields in the messages. A switch that wakes from a pause sends each node one tuple that is no longer granted.
A switch whose clock is over 0.25 s behind no longer answers even a run's first round.

**Test.** `Recovery.StreamNodesWhoseClocksAreAllWrongWaitAndBlameNoSwitch`: 42 of its 60 cases failed before.

**Since replaced.** The votes are gone: see [one time for the cluster](../cluster-time.md). Tests of the votes themselves went with them.
