# `set-time` took a busy cluster for a stopped one

**How it showed.** With five clusters on two cores, two clock tests failed with `no node answers: start the cluster first`.

**The cause.** The command gave the nodes 2 s, and the store 4 s. It is run just when the nodes are busiest, after their clocks were set.

**The fix.** It gives the nodes 10 s, and the store 15 s as other commands do. It still goes on as soon as all have answered, so only a cluster with a dead node waits that long.
Going on once most have answered would spare that wait, but a slow node with another time would then lose its say on a discard.

**The test.** `clocks_test.py` pauses every node for 4 s while the command runs. 0.7.0 fails it.
