# Stream nodes took their ids from their places in a file

**Found by** reading, and shown by the `t-operator` tester. Four hosts that each appended to their own file ran under one id. After an entry
was deleted, the next node took a removed id, and results stopped.

**Cause.** A stream node's id was its index in its own cluster file, and a new address under a known id counted as a move.

**Fix.** The index is only a first guess. A node takes the id that the plans give its address. A new address takes over an id only if the file does not
list its holder and nothing answers there. A node that loses its id asks for a new one.

**Cost.** A node can run under its first guess for half a second, or 2.5 s if the holder is silent. One that is moved while its old process
runs joins beside it.

**Tests.** `StreamSeatTest`, `ClusterFileTest.FollowsThePlansIdsAfterAStreamNodesEntryIsDeleted`.
