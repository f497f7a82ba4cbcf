# The cost of replaying a capture

**Problem.** On cb84b82 a two-way capture took 12 times the CPU time of nfpcapd with nfdump for whole frames, and 9 times for headers. Most of that was the
[search for copies](capture-rule.md), which has gone. The targets were a third and a tenth of nfdump's time. Also, 22 small public captures, with 24,275 packets in 124 of 1,558 windows,
took 55 s. The target was 5 s.

Figures in the first two sections are CPU seconds of all processes, from single runs and their profiles on a busy 32-core Xeon, with the 32 stock queries.

## Large captures

| | whole frames: 2.0 million, 1.43 GB | headers: 15.6 million, 1.11 GB |
|---|---|---|
| 1e80968 | 3.1 | 9.7 |
| The switch takes the launcher's index | −0.4 | −0.6 |
| No etcd, guard or TLS handshakes | −0.9 | −1.8 |
| Cut payloads are looked at only in the tables that the packet reached | 0 | −1.6 |
| All, measured together | 1.6 | 4.9 |

**The index** is a file in the cluster's folder. It is sealed with a hash of the program, the settings, and each piece's inode, size and time of change. On any mismatch
the switch indexes by itself, as it always did, so no rule about files that grow or go had to change.

**Cut payloads.** In a capture of headers every packet is cut, so each table that carries DNS fields tried its whole match on each packet, outside the vector code.
But a switch tests no payload, so the classifier's answer already holds for such packets.

**Compressed files** were unpacked three times, or five with several ports.

| option | verdict |
|---|---|
| Count while indexing | The timeline, the ports and any damage are known only at the end, and results would be out by then. |
| Keep parsed packets | A query that is added later may need the payloads. It is also a second format to read. |
| A named copy in the cluster's folder | An interrupt during indexing leaves gigabytes behind, and `reference` has no folder. |
| A copy without a name, which the switch opens through `/proc` | Chosen. Offsets count unpacked bytes, so the original can always stand in for it. |

**Joined captures.** With one direction written after the other, each window's span covered half of the file, so the replay was quadratic once the held packets passed their limit.
The index now starts a new run where time goes back by over 20,000 records, and each run has a reader.

## Empty windows

| the 22 captures | etcd | stream nodes | switches | planners | launcher | all |
|---|---|---|---|---|---|---|
| 1e80968 | 61 | 34 | 30 | 13 | 5 | 142 |
| The store in the launcher's memory | 0 | 22 | 26 | 7 | 5 | 60 |

An unpaced `run` threw its store away, and failed if etcd died, so etcd gave it nothing. The launcher now serves the simulator's `MemoryDatabase` over a socket.
Virtual time charges the store and the switches as before, so the control loop gains nothing: all 49,856 results were the same, byte for byte.
Scenarios keep etcd, as they are run to measure a whole cluster.

On an idle 32-core EPYC, three alternate runs each:

| | wall seconds | CPU seconds |
|---|---|---|
| The store in memory | 11.6, 12.3, 13.0 | 62, 68, 71 |
| And a switch wakes no thread for an empty window | 11.1, 11.8, 13.1 | 49, 52, 59 |
| The same with one stream node in place of four (not kept) | 15.2, 15.4, 15.8 | 39, 40, 40 |

The guess that the rest is round trips was half wrong. Of a window's 7.5 ms, each stream node computes for 3.3 ms, and no part of that is over a sixth: sending pulls, pricing, opening readers,
and 150 ticks. The other half is five steps, two to four calls to the store, one or two to the switches, and waiting for the slowest node at each step. So even free round trips would leave 5 s.

Only skipping empty windows can go well below that: the conductor could run the first few of a stretch, and repeat the last one's results. That was not built.
It would be a second source of results, which must know about `previous`, longer windows, alerts that last, and queries that are added meanwhile.

## The result

[The table below](#speed) has the figures, from a seed that was not used above. Whole frames meet their target in a large capture, but not with 2 million packets. Headers miss theirs by a factor of two.
In the same runs, the 22 captures took 12.5, 12.8 and 13.2 s and 56 to 58 CPU seconds. 1e80968 took 34.4 s and 164, once. The runs also found [a crash](bugs/leftover-regions.md).

| what is left of the 4.9 s for headers | seconds |
|---|---|
| counting, without training | about 2.5 |
| starting nine processes, planning and answering | 0.7 |
| parsing | 0.65 |
| reading twice | 0.35 |
| the index's checks | 0.3 |

So a tenth of nfdump's time needs a quicker pipeline: the rest alone is under it. On the EPYC, headers gained only about a tenth, against a half on the busy Xeon. The cause was not found.

ISA-L unpacked 280 MB of gzip in 0.83 s, and zlib in 1.51 s. That would save a fifth of such a replay, but the rules for cut and damaged streams rest on zlib's errors, so it was left.

## Details as built in c54366f8

### Speed

A replay reads a capture twice: once to check and index it, and once to count its packets. With `--windows`, the second pass reads only those windows.
A capture of several ports takes one more pass unless `ports` is set. `run` and `up` pass the index to the switch in `indexes/`, under `--dir`. A switch whose files have changed since makes a new one.

A compressed file is unpacked once, into a file without a name in `TMPDIR`, which goes when the command ends. If such copies would take over half of the free space there, the file is unpacked
again for each pass. Up to 16 captures that were joined end to end cost no more than a sorted one. A shuffled capture is read again for about every 16 MB of packets, or once a window at most.

These are CPU seconds of all processes for the stock queries on a two-way capture, on two cores of an AMD EPYC. They are the medians of three runs, or of the one or two that [finished](bugs/leftover-regions.md) where marked \*.
`make bench ARGS="captures --seeds 777"` measures the same captures. nfpcapd builds flows, which nfdump sums by destination, so their job is similar but not equal.

| capture | reading it once | `reference` | `run` | nfpcapd and nfdump |
|---|---|---|---|---|
| 1,000 whole frames (one run) | 0 | 0.04 | 0.48 | 0.15 |
| 2 million whole frames, 1.4 GB | 0.15 | 1.05 | 1.63 | 2.83 |
| the same as pcapng | 0.14 | 0.99 | 1.86 | 2.49 |
| 15 million whole frames, 10.9 GB | 0.98 | 5.85 | 7.4\* | 33.8 |
| 15 million headers, 1.1 GB | 0.10 | 3.59 | 5.9\* | 29.9 |
| the same, one direction after the other | 0.10 | 3.92 | 5.2\* | |
| 4 million headers, with gzip | 1.80 | 2.32 | 3.40 | |
