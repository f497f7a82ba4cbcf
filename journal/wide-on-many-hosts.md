# 1,000 switches and 320 stream nodes on the wall clock

**The question.** Does `kestrel-1000-wide` hold in real time, at the full packet rate, with its switches 80 ms away? No result may be late or name a healthy switch,
and p99 must be under 3.5 s, for at least 20 windows. Does it still hold while a stream host, the leading planner and a site fail?

**Why one machine cannot answer it.** The rig has no sockets, TCP or etcd, and [those clogged](delivery-time.md#320-stream-nodes) the last time.
There are 320,000 connections. The stream nodes alone need 60 cores without sockets, and the packets several hundred.

**Real switches or recorded ones.** Recorded windows would need about 500 cores in all, and real switches over twice that. But a recording costs 73 GB and 30 core-minutes a window,
and must be made again for each build. Its pins do not feed back, and its planners cannot replan, which is half of what the failures are to test. So the switches are real.

At the full rate the switches' hosts could not feed the packets, so the question is asked again at a quarter of it.
