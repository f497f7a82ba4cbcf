# The revised `held_connections` missed connections that opened in its window

**Found by** an independent model tester of the fixes.

**How it showed.** 300 connections that began with 230 bytes gave no row.

**Cause.** Our own [revision](downloads-hide-slow-connections.md). One large segment made a connection an ordinary one.

**Fix.** The earlier rule, without bare ACKs, gives a row too.

**Test.** `StockTest.HeldConnectionsAreFoundThoughTheyOpenWithALargerSegment`. It failed before the fix.

**Left.** On a busy server, such connections count only from the window after they opened.
