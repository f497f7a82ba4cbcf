# A revoked key could shut a node to all new connections

**Found by** the independent model tester `deployment`.

**How it showed.** 300 idle connections made `status` list every stream node as down.

**Cause.** Revocations were checked only after the hello, and all keys shared one limit.

**Fix.** They are checked at the handshake, and each switch's key may hold 16 connections.

**Test.** `TransportTest.OneSwitchsKeyHoldsOnlyAFewConnections`. It failed before the fix.
