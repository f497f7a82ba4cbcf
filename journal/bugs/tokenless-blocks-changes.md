# A caller with no token blocked every change

**Found by.** The `clients` tester, an independent model (`tokenless_blocks_changes`).

**How it showed.** Sixteen idle requests for the page, each announcing 8 MiB, made every POST get 429.

**Cause.** Room was set aside for the body of any request that passed the screen.

**Fix.** The body of a GET is never read. Half of the room is kept for changes, so a read token cannot do it with dry runs.

The same mistake was in the limit on connections: 1,024 idle ones shut out everybody. Now a new connection closes the oldest that has not yet made a request that
needs a token. A steady flood of new connections can still crowd out TLS handshakes, which only a firewall can stop.

**Test.** `ServerTest.BodiesThatNeedNoWriteTokenLeaveRoomForAChange` and `ConnectionsThatShowedNoRightGiveWayToNewOnes`.
