# A silent line card without counters went unnoticed beside one with counters

**Found by** an independent model tester (routers).

**It showed** so: Results had no key in doubt against 270,000 packets, and the alert was `cleared`. If the card's port was under `unsampled_ports`, they were also called checked.

**Cause.** A silent sub-agent was left to the counters if its agent sent any, even if none of them covered its ports.

**Fix.** It is left to them only if it sends counters that are judged, or if one of its sources has some.

**Cost.** A sub-agent without such counters that had sent steadily, and has only run out of traffic, names the router until it is heard again. That was already so for a router without any counters.

**Test.** `AccountingTest.AnotherSubAgentsCountersDoNotSpeakForASilentOne`.
