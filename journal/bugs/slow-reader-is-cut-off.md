# A steady reader of 4 kB a second is cut off (open)

**Found by** an independent model tester of the fixes.

**How it showed.** Three of eight such readers of a large result lost their connections within 45 s. Before the fix for vanished clients, that took about 70 s.

**Cause.** By reading, the client's kernel keeps its window shut until most of its buffer is read, so the server sees no progress for 30 s.

**Fix.** None was tried.

**Test.** None yet.
