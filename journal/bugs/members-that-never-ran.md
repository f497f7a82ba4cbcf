# Stream nodes that were added and not started made results late

**Found by** the `t-operator` tester, a model.

**How it showed.** Eight nodes were added to four, and started 30 s later. Up to 48 of 480 results were late, by up to 16 s. None was lost.

**Cause.** A node is in every query's line from the window in which it is added, and only the first three in line took over in time.
More than three nodes that died at once did the same.

**Fix.** Every line follows one ring, so the nodes before a node are always its ring predecessors. It pings them once a window until three
answer, and leaves the silent ones out when it counts its turn. The first idea was to let a node join the line once it had answered. That needs
agreement on who has, and does nothing for nodes that die. Clusters of up to four nodes, and replays, send no such pings.

**Cost.** Three pings and pongs a node and window, within the room that the budget already kept for pings.

**Tests.** `StandbyTest.ResultsAreOnTimeThoughMostMembersNeverRan`, and `ResultsAreOnTimeThoughMostNodesDieAtOnce`, which kills 60 of 64.
With real processes, 10 of 12 stream nodes were paused for 26 s, and the planners in turn: 5 of 39 results were late before, by up to 12 s, and none after.
