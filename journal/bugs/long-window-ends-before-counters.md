# A long window ended an alert before the router's counters had come

**Found by** an independent model tester (routers).

**It showed** so: A router with counters every 30 s shed its samples in the second half of an `every 60s` window. The alert was `cleared` in the middle of its flood, by a result that said `"awaited_windows": 10`.

**Cause.** The window's confirmed half counted towards the end hold, though only the whole window had ruled the key out.

**Fix.** The awaited windows are rounded up to whole windows of the query.

**Cost.** Beside a router with slow counters, such an alert ends one of the query's windows later.

**Test.** `GroupsTest.ALongWindowEndsNoAlertWhileAnyPartOfItAwaitsCounters`.
