# A router's few copies of IPv6 packets counted twice

**Found by** an independent model tester of the fixes (`ipv6_routed_copies_count_twice`).

**It showed** as `exact` 800 for 400 SYNs among 12,000 other packets.

**Cause.** A fall in hops was evidence only for a packet with an identification, which IPv6 lacks.

**Fix.** A TCP sequence number now serves too, and so does a payload if the copy comes within 1 ms.

**Tests.** `RepeatCheckTest.ARoutersFewCopiesAreFoundWithoutIdentifications`.
