# One customer's token held every stream and connection

**Found by** an independent model tester of the clients.

**How it showed.** The owner's `watch` was refused, and then `token revoke` could not connect.

**Cause.** Streams and connections each had one limit for everybody.

**Fix.** Tokens with a label have streams of their own and half of the connections, and one of them gets a quarter of each. All readers together leave 128 connections. A refused connection stays among those that a newcomer displaces.

**Test.** `ServerTest.ACustomerLeavesConnectionsAndStreamsForOthers`.
