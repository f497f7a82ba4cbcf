# The main job at full size a third time, and 2,000 switches

## The questions

[The last run](second-run-on-many-hosts.md) left a typical result at 5.6 times its limit, and had too few hosts for 1,000 switches. Since then a packet, a switch's fixed work and a tuple have become cheaper.

1. Is the storm exact again on a new seed, and what does a result wait for now? Do slow switches cost exactness?
2. Does a surge hold when its busiest stream host and the leading planner are lost at its peak?
3. Do 1,000 and 2,000 switches hold in real time on twice the hosts?
4. Do the promises hold on separate machines through a power loss and a cut site?
5. Are the storm with half of its switches sampled, and 10,000 customers, right at the full packet rate? These need no more than one machine of 32 idle cores.
