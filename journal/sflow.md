# Reading sFlow

[The bounds](sampled-bounds.md) need to know which window a sample is of, and what a window lacks. sFlow tells neither.

## Which window

A sample has no time, and may be held for a second.

| option | verdict |
|---|---|
| The window in which it arrives. | The tail of a flood makes its victim a certain row in the next window. |
| Every sample within 1.1 s of a boundary is in doubt. | Lower bounds lose 37%, and upper bounds gain as much. |
| A sample is younger than its sub-agent's previous datagram. | The first guess. pmacct's capture library holds packets for up to 270 ms here, and then a batch of datagrams comes at once. |
| It is younger than the datagram before its batch. | Failed in one run of three against pmacct: what a batch leaves over goes out with the next, and put a victim in the window after its flood. |
| The same, and a batch's first datagram is as old as the batch before. | Chosen. |

A batch lasts for an eighth of the silence before it. A quarter put twice as many of Open vSwitch's samples in doubt, and a total's bounds at 1.51 times what the sampling requires. For a busy router that leaves two datagrams in doubt at each boundary.
Counted as lost, those would add 3,000 samples to every key's upper bound with 100 routers. So the switch keeps them, and says for each view the most that one key has among them. Long tables do count them as lost.

An exporter that works in batches widens the bounds, whatever reads it. At 1 in 10 and 5,000 packets a second, pmacct's batches of 130 samples made a total's bounds 1.43 to 1.64 times as wide as the sampling requires, by where the boundary fell.
The test therefore gives it a long snap length, which fills its blocks sooner.

An exporter that lags without falling silent still defeats this. With three of the tests on three crowded cores, one run in ten had a victim as a row in the window after its flood.
Taking as many samples for undated as the silence would have had at the usual rate should cover that, and was not built.

The test's faults run beside its sender, and can begin late. It first required fixed windows to name the switch, and then any window that a fault touched, which a pause of 2 s made two in every run. It now requires the window of a pause's middle, or of a kill.

The test also failed in 7 of 20 runs, as "window 10" named the switch. We suspected the reader's rule for a new start. But the test had begun before the cluster's first window, so its list of results was shifted by one. It now waits for a first result, and checks the windows' numbers.

The switch reads 1.1 s behind the clock, by the mechanism for slow switches. Sealing as soon as every sub-agent has sent a datagram would give results a second sooner, but counters could then check no window.

## What a window lacks

A lost datagram is taken to be as full as its sub-agent's fullest. The sources' own numbers then correct that upwards, but a quiet source may show its gap only much later.
A datagram whose number is behind was first taken for a new start if over 64 had come since. A path that repeated each datagram 0.6 s later then had its samples counted twice, with lower bounds over the truth.
Now only the uptime tells a new start: it must fit the silence before it. Any other datagram that is out of turn counts for nothing, until none has come in turn for 10 s.
A window is whole only if a datagram comes after its close, since nothing else shows that its last ones arrived.

A port falls short if its counters exceed the samples' bound at a chance of 10⁻⁶, both over its last period and over its last two. The second test is for routers whose counters are some seconds old.

## Many routers on one port

| option | verdict |
|---|---|
| One process that deals datagrams out to the switches. | A new role, whose failure blinds all its routers. |
| A socket for each switch, connected to its router's address with port 0, and `SO_REUSEADDR`. | It works, but any user of the host could take the datagrams. |
| The same with `SO_REUSEPORT`, and an unconnected socket beside it for strangers. | The unconnected socket took the routers' datagrams too, depending on the order of the binds. |
| The same, with the socket for strangers on the wildcard address and a filter. | Chosen. |

## Speed

The first reader took 1.13 million samples in a second of CPU time, counting included, beside sfcapd's 1.05 million. Waking every 0.5 ms was a sixth of that, and a string and a vector for each datagram a tenth.
With blocks that are used again, and waking every 8 ms, it takes 1.71 to 1.94 million, with the stock queries too. In the same alternate runs on a crowded host, at 400,000 samples a second, sfcapd took 1.00 to 1.12 million and sfacctd 0.55 to 0.66.
That is 1.7 times sfcapd, where the aim was twice. In the first profile the kernel's receiving was a fifth of the time, and the counting a quarter.
A window's unit was also 1 until a sample had come, so a router's first window counted each sample a thousand times, and the switch fell behind.

## Real datagrams

`tools/compare_sflow.py` finds all 58 sFlow datagrams of ten public test files, from tcpdump, Cistern, logstash and telegraf, equal to tshark's reading. The 57 of NetFlow and IPFIX beside them are refused by name.

