# A steady reader of 4 kB a second is cut off (open)

**Found by** an independent model tester of the fixes.

**How it showed.** Three of eight such readers of a large result lost their connections within 45 s. Before the fix for vanished clients, that took about 70 s.

**Cause.** By reading, the client's kernel keeps its window shut until most of its buffer is read, so the server sees no progress for 30 s.

**Fix.** None was tried. While the window is shut, the server gets the same packets from a slow reader as from one that has stopped. A longer timeout would lower the rate that is cut off, but would let stopped clients keep their places and their replies' memory for as long.

**Test.** `HttpSharesTest.KnownBugAClientThatKeepsReadingKeepsItsStream` is expected to fail. It has a timeout of 2 s and reads 100 bytes a second, so that it is always cut off. A draft with a whole cluster and the real timeout was too slow on busy cores.
