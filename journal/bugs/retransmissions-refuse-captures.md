# Ten retransmissions refused a replay

**Found by** an independent model tester of the fixes (`retransmissions_refuse_captures`).

**It showed** as `have packets in common`, for an IPv6 connection that moved to another switch and resent ten segments.

**Cause.** Only datagrams were thought to be resent unchanged, but so is TCP without an identification or timestamps.

**Fix.** With equal hops and no identification, segments are evidence only if they are over half of their flow in one of the two samples. A share of the whole sample, as the tester proposed, would miss a little transit among much else.

**Tests.** `RepeatCheckTest.AConnectionThatMovesMayResendSegmentsAtAnotherSwitch`.
