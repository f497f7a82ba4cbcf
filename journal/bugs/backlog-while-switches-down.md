# Live results waited behind a backlog while most switches were down

**Found by** reading [an earlier fix](old-backup-half-switches.md), and shown on real processes by the independent model tester `deadlines` (`backlog_while_switches_down`).

**It showed** after a stop of 20 hours, with three of four switches down. After 30 s, results were still 17,000 windows behind.

**Cause.** A node that missed most switches could not tell that from being cut off, so it ran every window of the backlog. If a peer was dead too, each run also waited 2.6 s for that peer's help.

**Fix.** The node's peers tell the two cases apart. A late window that no answering switch holds is passed over, unless one of the next nodes in line may reach the other switches.
A late run that has heard a switch does not wait for a silent peer.

**A wrong guess.** The test that was expected to fail still did so after the fix. It had never reached this bug: its store held no time, and one switch in four cannot [tell the time](../../docs/operations/time.md#when-a-node-starts).

**That case cannot be fixed.** In one history, hours have passed and three switches are down. In another, no time has passed, the nodes and one switch have booted with a time source that is hours ahead, and the other three are out of reach.
A node reads the same store, clock and answers in both. If it commits the backlog in the first, it [spends hours of the future](wrong-clocks-spend-the-future.md) in the second, and those windows never get their true results. Waiting costs only time.
`TooFewClocksTest` runs both histories. It replaces the test that was expected to fail, and checks that results wait, and are live once most switches answer.

**Tests.** `LongStopTest.ResultsCatchUpThoughMostSwitchesAreDown` and `MostSwitchesDownTest`. `ANodeThatHearsOneSwitchLeavesItsBacklogToAPeerThatHearsAll` guards the other side.
