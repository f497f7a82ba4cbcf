# An owner named a switch that only it could not reach

**Found by** reading, and then shown on virtual time.

**How it showed.** With the path between one stream node and one switch cut, every result of that node's queries named the switch as missing,
though the other nodes reached it.

**Cause.** A node left results to its successors only when it had lost most switches.

**Fix.** A node with overdue switches lists them in pings to the next three nodes, which probe them. If a peer goes on hearing one for 0.6 s
while this node does not, this node counts as cut off, and the usual takeover follows. The wait keeps a switch that has just restarted from
setting this off. If every node in line lacks some switch, the owner gives the result, at its deadline.

**Asking only the next three was not enough.** A tester cut ten of sixteen nodes from half of the switches. Most of the ten asked only each other, and kept their queries.
The half was a coincidence: any four neighbours that lose the same switch did that. The three are now spread around the ring, and move on by one every 0.65 s until a peer hears more.
Passing on what a neighbour had heard of was rejected: in a ring, the rumour would outlive the switch. With 14 of 16 nodes cut, every result is whole from the sixth window of the cut.

**Cost.** While a switch is down, each node sends 15 pings a second. One cut path moves all of a node's queries to its successors.

**Tests.** `StandbyTest.AnOwnerThatLosesOneSwitchLeavesResultsToAPeerThatHasIt` and `NodesThatEachLoseAnotherSwitchStillGiveResultsOnTime`, and
`ManyNodesThatLoseTheSameSwitchesLeaveResultsToTheFewThatHaveAll`.
