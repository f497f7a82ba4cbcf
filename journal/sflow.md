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
| The same, and a batch's first datagram is as old as the batch before. | Chosen, and [later](#what-the-real-exporters-did) its first two. |

A batch lasts for an eighth of the silence before it. A quarter put twice as many of Open vSwitch's samples in doubt, and a total's bounds at 1.51 times what the sampling requires. For a busy router that leaves two datagrams in doubt at each boundary.
Counted as lost, those would add 3,000 samples to every key's upper bound with 100 routers. So the switch keeps them, and says for each view the most that one key has among them. Long tables do count them as lost.

An exporter that works in batches widens the bounds, whatever reads it. At 1 in 10 and 5,000 packets a second, pmacct's batches of 130 samples made a total's bounds 1.43 to 1.64 times as wide as the sampling requires, by where the boundary fell.
The test therefore gives it a long snap length, which fills its blocks sooner.

The test's faults run beside its sender, and can begin late. It first required fixed windows to name the switch, and then any window that a fault touched, which a pause of 2 s made two in every run. It now requires the window of a pause's middle, or of a kill.

The test also failed in 7 of 20 runs, as "window 10" named the switch. We suspected the reader's rule for a new start. But the test had begun before the cluster's first window, so its list of results was shifted by one. It now waits for a first result, and checks the windows' numbers.

The switch reads 1.1 s behind the clock, by the mechanism for slow switches. Sealing as soon as every sub-agent has sent a datagram would give results a second sooner, but counters could then check no window.

## Samples that lag

An exporter that lags without falling silent defeated that rule. With three of the tests on three crowded cores, one run in ten had a victim as a row in the window after its flood. A sample can wait in four places.

| it waits | what shows it |
|---|---|
| In the switch's socket. | Nothing needs to: the kernel stamps each datagram as it arrives. |
| In the network. | The datagram's uptime, against the quickest of the last minute or two. A window is not whole until a datagram has come that was *sent* after its close. |
| In an exporter that slows down. | Too few samples before the boundary, and too many after it. |
| Behind a limit on the exporter's rate. | Only the counters, as the pace never dips. If a port is short at a boundary, the next 1.1 s are undated. |

| option for an exporter that slows down | verdict |
|---|---|
| After a dip, doubt as many samples as it lacked. | The first sketch. By our count, not by a run, the real test's quiet 0.1 s would give 1.53 times the required width. Every flood's end would cost a second of samples too. |
| Doubt any burst after a boundary. | It would cost each flood that begins there its first samples, and pmacct always sends in bursts. |
| The lesser of what is lacking before, and four times the unusual surplus after. | Chosen. The switch reads 1.1 s behind the clock, so it has seen both when it reaches the boundary. |

That alone failed in 1 of 21 runs of the real test, with four times as many runnable threads as cores: two samples of the flood came in the next window. We take the cause to be an exporter that is always short of turns, whose bursts are then usual. `lag_test.cc` has a model of that.
So what is lacking also stays in doubt for 1.5 times the agent's longest recent silence.

The usual rate was first the highest of six half-spans, and any lack counted. At 100 samples a second, noise then passed for a lag whenever a flood began at the boundary, and put 3.9 deviations in doubt. A lack must now pass a datagram and 1.5 deviations.
With no fault, and before the rule on silences, `lag_test.cc` had on average 1.4, 0.7 and 0.4 deviations in doubt at 100, 500 and 4,000 samples a second, in its worst kind of traffic. Bounds are 12 wide.

The path's delay first leaked away at a fixed rate, to allow for drift. That moved one sample in 20 trials, and a clock that was slower than the leak would have built up a delay for hours.
Open vSwitch and pmacct count their uptime in whole seconds, and may skip one, so for such agents it shows only delays of over 2.1 s. Their pace shows the shorter ones that come and go.

Nothing in a datagram shows a delay that never changes. Nor can the pace tell a lag that outlasts the 1.1 s from a fall in traffic. The manual states both.

### What the real exporters did

With those rules the real test passed 17 of 20 runs on a crowded host. Two had a total at 1.501 times the required width, and one had the victim as a row after its flood.
We had guessed at an exporter that is short of turns, and at a timer's datagram that passes for a batch. So we wrote the time into each packet, and recorded both exporters' datagrams: 794 windows, on cores that ran from one to over ten threads each.
Those were replayed through the reader, also with the boundary at 11 other places, where the traffic does not pause. There were three causes.

| cause | fix |
|---|---|
| What pmacct's batch leaves over is a datagram *and one more sample*. That shows if its capture library's timer fires just after the boundary, **which needs no load.** | A batch's first two datagrams are as old as the batch before. |
| A starved agent holds what is left over for up to 1.6 s. The reader cut every age off at the standard's 1.1 s, though the batches said otherwise. | Only an idle agent is trusted to keep that limit. After a stall, the backlog may take 1.1 s. |
| The scheduler cuts a batch in two, and the second half passed for a new one. | An agent that works in batches always owes one, and an unsent datagram. |

| the reader | windows with a moved sample, of 794 | the same at other boundaries, of 8,771 | windows over 1.5 times the width, of 794 |
|---|---|---|---|
| before | 25 | 42 | 108 |
| without the limit of 1.1 s, on 97% of those | 4 | 14 | |
| with all three | 0 | 1 | |
| and the next three | 0 | 1 | 71 |

Doubting the batch after a timer's short datagram moved no sample fewer, and was dropped. Three changes keep the bounds narrow, and moved no sample more:

- One long silence is no habit, so the wait for the next fit follows the second longest.
- A burst that makes up for a silence *after* the boundary is no backlog from before it.
- Traffic has fallen only if it lacks more than a usual batch. pmacct's last 275 ms have four batches, and one fewer passed for a fall.

A model of both exporters, with the test's traffic, random samples and timers at random phases, gives the test's chance of failing on a quiet host:

| the reader | windows | with a moved sample | width: mean; deviation | over 1.5 |
|---|---|---|---|---|
| before | 9,984 | 189 | 1.36; 0.034 | 34 |
| now | 14,976 | 0 | 1.38; 0.031 | 1, at 1.505 |

The test judges the width of two windows, so noise alone fails about one run in 7,000, where it failed about one in a hundred for either reason. A false shortfall adds at most 10⁻⁶ for each reading of the counters. Each of the recorded windows that is over 1.5 may be so for a real reason, as the sender and the exporters stalled.

The tutorial's flood begins 1.2 s into a window, and gives it about 540 samples where 230 make a row, which is 13 deviations. It fails only if the shell sends under about 1,300 datagrams a second in place of 3,000.
That happened in 6 of 40 runs, each with seven to ten times as many runnable threads as cores. The victim is then in doubt for a window, and the first alert is rightly one for keys that the query cannot see. The real test passed 20 of 20 runs, with three to ten times as many.

### Still open

No datagram tells these from traffic that came later:

- A delay that never changes, or one in the network of an agent that counts whole seconds, if it is under 2.1 s and outlasts the second after the boundary.
- A queue in the exporter that is within the sampling noise, or that is worked off no faster than usual while the counters wait in it too.
- Samples that stay queued through two or more batches after the boundary, at a pace that a fall in traffic would also give. The one window above was of that kind: six samples came 941 ms late, in the third batch.

The sample pool does not help, as both exporters advance it when they encode a sample, and not when the packet comes. Only doubting the first 1.1 s of every window would be safe within the standard, at 37% of each lower bound.
One moved sample makes a row of a query with no threshold. A threshold that `query add` accepts without a warning takes about a hundred.
A sample that comes over 1.1 s late no longer counts in the next window, but its own is sealed by then, and has not allowed for it unless the switch is named as missing.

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

A second round of profiling found nothing large. The kernel's receiving and waking is 43 to 50% of the time, the host rows' claims 14%, and reading and queueing the samples 15%.
Waking every 50 ms, packed keys for the claimed hosts and fewer checks in the parser took a profiled run from 0.90 to 0.72 µs a sample. That is one run each, on a host with over twice as many runnable threads as cores, and the changes were not timed apart. The packed keys then gave way to the emulator's `KeyNumbers`, which does the same.
On that host three alternate runs gave 1.44, 1.39 and 1.58 million against sfcapd's 1.24, 0.84 and 0.87, at 300,000 samples a second. So twice is still not shown.
Most page faults were of the queue's blocks, as only 16 MB were kept for reuse. It now keeps 64 MB, and three more runs gave 1.48, 1.44 and 2.44 million against 0.92, 1.51 and 1.17. That is 0.95 to 2.1 times, so the host was too crowded to tell.

## Real datagrams

`tools/compare_sflow.py` finds all 58 sFlow datagrams of ten public test files, from tcpdump, Cistern, logstash and telegraf, equal to tshark's reading. The 57 of NetFlow and IPFIX beside them are refused by name.


## Details as built in 0.8.0

### Delays and losses

NetFlow and IPFIX are not read, as their records span many windows.
Exact switches add to both bounds, and not to their width.
A threshold must be about 100 samples for keys to be ruled out, which is 35,000 packets a second at 1 in 1,000 and 3 s.
A key with twice that is certain.

- No delay is hidden. Samples carry no time, so a hidden one moves them into the next window. A delay in the network shows for a minute, if the router's uptime counts milliseconds. An exporter's lag shows in its counters, or if it slows down by over 15% in the second before a boundary and catches up in the second after. One within the sampling noise does not.

| what happens | what follows |
|---|---|
| Sequence numbers are skipped, or the router counts a dropped sample. | Each lost sample raises the upper bounds of all keys. |
| A datagram comes again, or out of order, within 10 s. | Its samples are not counted again. |
| A sample may be from either side of a window's boundary, or the exporter was behind there. | It raises upper bounds in both windows, and counts in neither. |
| A port's counters exceed what its samples allow. | The switch is named as missing, with upper bounds that allow for the shortfall. That lasts until the port's next counters agree, and `status` reports it. |
| The router restarts, or a busy one pauses for over 1.1 s. | The switch is named as missing in those windows. Its samples still give lower bounds. |
| The router has sent no sample for five minutes, or nothing in the 1.1 s after the close. | The same. A quiet router must therefore send counters every second. |
| A datagram is damaged, or comes from an unknown address. | It is dropped. `status` counts those, and names the cause or the address for a minute. |

A window is checked only if counters come in the 1.1 s after its close. With counters every 20 or 30 s, a shortfall shows after its windows' results, which may then be too low. It widens the following results instead.
A sampled mirror has no counters, and the frames that its switch drops count as lost samples.
