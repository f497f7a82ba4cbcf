# A router's own packets that leave by a core port are not counted

**Found by** the `t-clients` tester, an independent model (`own_packets_at_core`).

**It showed** as an `exact` 0 for ten BGP packets between two routers, whose link is a core port at both. The manual said that what the host sent counts.

**Cause.** No frame at a core port counts, whichever way it goes.

**Not changed; the manual was wrong, and is corrected.** An outgoing frame counts as the host's own only because no arrival was found for it. At a core port that is also
true of transit packets from an interface that is not captured, which entered at another switch and would then count twice. A live switch does not see what it sends either.
The tester's script still exits with 1.
