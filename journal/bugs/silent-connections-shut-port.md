# Connections that never began TLS shut a port

**Found by** an independent model tester.

**How it showed.** After 4,100 silent connections, a planner reset every new one for 20 s. The nodes' ports have the same listener.

**Cause.** At 4,096 unfinished handshakes, the listener dropped the newest.

**Fix.** It drops the oldest. The limit is also at most a third of the process's open files, or a host with few would run out of those first. A flood must now open that many connections within one honest handshake.

**Test.** `Listener.CallersThatNeverBeginTlsGiveWayToNewOnes`. It failed before the fix.
