# The surge on the wall clock

**The question.** How soon are `kestrel-surge`'s results delivered in real time, with switches 80 ms away, and with the busiest stream host and the leading planner lost at its peak?
The targets are 0.15 s at the median and 2.0 s at p99; with the losses, 2.5 s at p99 and 4.0 s at worst.

**Why one machine cannot answer it.** The rig has no sockets or etcd, and even a seventh of the packets needs over 150 cores.

**The rate.** The hottest switch gets 143 million packets a second, at 105 ns each. That is 15 cores, and the largest host has 8, of which [as few as 4 are delivered](wide-on-many-hosts.md).
A recording at the full rate would take about 10 core-hours on one machine for each build, and its planners could not replan. So the switches are real, at 15% of the rate.
