# Removing a lost etcd member stalled the store (fixed)

**Found by** `faults run zones-full`. In one cut, nothing was committed for 4.3 s, about 20 s after the cut began. Six results were late at every watcher.
The other fault tests hold a cut for 8 s at most, and a guard removes a silent member only after 15 s or more.

**Cause.** The first guess was a stall of the shared disk. But the removal was due just then, and took effect though its call failed. The leader goes on writing to a silent member
until the socket is full, and that write then blocks for some seconds. A removal waits for it, and so does every entry after that. With the guards paused, and one trial each:

| the member was removed | the leader's sockets to it | the store answered again after |
|---|---|---|
| 1 s after the cut | had room | 0.35 s |
| 12 s after | one had stood at 67 kB for 7 s | 4.85 s |
| 51 s after | had been closed since second 20 | 0.28 s |

**Fix.** The guard asks the kernel whether a connection at its member's peer port is three quarters full, and waits if so. After four times the usual delay it goes ahead anyway, as a quiet connection can stay so for minutes.
A longer fixed delay would only move the risk, since the time to fill a socket follows the load.

**Test.** `FullConnections.OneIsFoundWhileItsPeerDoesNotRead` covers the question to the kernel. Only `zones-full` holds a cut for long enough to reach the guard's rule.
