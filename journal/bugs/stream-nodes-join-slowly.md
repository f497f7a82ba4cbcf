# Many stream nodes that joined by themselves took over a minute

**Found by.** A model's run of a growing cluster (K14): 16 nodes took 80 s.

**How it showed.** On one machine, 16 nodes whose files each append only their own address took 43 s. With one file that lists all 16, they took 5 s.

**Cause.** Each asked for the same id. The planner took every request for a move of that id's node, so each newcomer evicted the one before, and only one or two got in at a time.
A late request could also evict a node that had long been running. The earlier guess, handshakes of refused dials, was wrong here.

**Fix.** A newcomer takes a used id only if it names the address that it found dead. Otherwise the planner gives it the next id, in the same plan.

**Test.** `MembershipTest.StreamNodesThatAskForTheSameIdAllJoin`.
