# With the switches unreachable, a new stream node with a fast clock spent future windows

**Found by** the `t-record` tester, an independent model (`restart_ahead_blinds`).

**It showed** with the switches cut off for 30 s, and one of four stream nodes restarted an hour ahead. That node took over every query, and committed
`switch_missing` results three times as fast as time passed. After the repair, the next 12 to 14 windows were already empty.

**Cause.** Only a peer that reached the switches had a vote on a clock. When none did, the new node believed itself, and took its dissenting peers for silent.
Two such nodes on one host would also have confirmed each other.

**Fix.** Until a switch has agreed with it once, a node pings a few peers, from before it first trusts its clock. It commits nothing while more of them are behind it than agree.
The rule is one-sided, as only a fast clock does lasting harm, and so the slowest node always goes on. It is no verdict either: a node that is held back
still pings and answers, so right nodes find each other, and a vote lapses after two windows.

**Rejected.** A full vote for every peer. One wrong node would then make right ones suspect, and only a switch clears that.

**Cost.** A few pings a second while a new node has heard no switch. If its only peer is behind, it waits for a switch, and results come at the slow clock's pace until then.

**What cannot be known.** A node that hears no switch and no peer, or whose error most peers share, still believes its clock.

**Tests.** `Recovery.ANewNodeDoesNotRunAheadOfItsPeersWhileNoneHearsASwitch` (8 of its 10 cases failed before), `Recovery.OneSlowClockStopsNoResultsWhileNoNodeHearsASwitch`
and `NodeClock.OneSlowPeerHoldsANewNodeBackOnlyUntilItIsGoneOrASwitchAgrees`.

**Since replaced.** The votes are gone: see [one time for the cluster](../cluster-time.md). Tests of the votes themselves went with them.
