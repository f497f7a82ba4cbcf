# From the close to the result

**Problem.** With switches 80 ms away, the storm's median result took 0.22 s, against a target of 0.12. With 1,000 switches it
took 0.85 s, a few results were late, and healthy switches were named as missing.

**Method.** Virtual machines, seed 501, at 100 million packets a second for the storm and 40 million for 1,000 switches. Every role logged
each step's time, and every host its CPU, packets, drops and retransmissions each 50 ms. Clocks were first set to one host's, as
they were up to 20 ms apart. Traffic passes a tunnel that takes about 15 µs of the host's CPU for each packet. Runs had 8 to 12
windows and were made once. Other work landed between them, so only the steps of a timeline belong to one change.

## The wrong guess

We thought that hosts' packet queues overflowed at the close. The sampled hosts dropped no packet, and 1,111 of one stream
host's 1,123 retransmissions were needless. A switch was named because a run, held up by the budget and the CPU, put its
first question to it about 0.1 s or less before the run had to end. A switch is now named only if it has stopped answering.

## The storm

| ms after the close, median | before | after |
|---|---|---|
| sealed | 6 | 7 |
| a node's first answer leaves a switch | 103 | 18 |
| it has the last of 200 | 165 | 80 |
| a run of one round ends (77% of runs) | 171 | 92 |
| any run ends | 175 | 106 |
| committed | 217 | 143 |
| at p99, committed | 481 | 411 |

The agent read all totals, 3 MB at 32 MB/s, before it answered anything. It now reads the regions that a pull asks about, and takes the
nodes that need least first. Every switch finds the same order, so those nodes have all their answers early. Nothing is read faster: the
61st node of 64 is answered at 60 ms.

The floor is the seal, the median node's reading and the flight: 7 + 11 + 40 = 58 ms. The slowest of 200 switches adds 22, ending the
runs 12, the runs that need more rounds 14, and etcd 34. A result at p99 takes three or four rounds of about 100 ms, so only fewer rounds can
reach 0.35 s.

## 1,000 switches

| change | before | after |
|---|---|---|
| The seal no longer waits for the next window's tables | sealed at 347 ms, p99 | 101 to 128 |
| Slow tables are begun earlier, and a window is opened after the first answers | 101 | 77 |
| First pulls leave 270 ms before the close, not 150 | a run's first question at −101 ms | −185 |
| A round lasts while its answers keep coming, and focus goes out at most three times a window | | not measured alone |
| Fewer checks of idle connections, fewer walks over the switches, plans freed on another thread, freed memory kept | 4%, 7%, 4% and 4% of a stream node's profile | not measured alone |

| delivery | p50, p99 | late |
|---|---|---|
| before, two stream nodes on a host of 2 cores | 0.85, 4.01 | 1 |
| most changes, the same hosts | 0.71, 4.26 | 3 |
| the same program, one node on a host | 0.45, 3.04 | 0 |
| all changes, one node on a host, etcd on hosts of its own | 0.40, 3.35 | 0 |

So most of the gain came from hardware: two nodes and the tunnel filled a host's cores. The p99 is results that are throttled, and
run to their deadline. A node still sends about 8,000 pulls a window, and request items rose from 68 to 86 million.

mimalloc gained nothing. Keeping freed memory did not lower a switch's page faults in its first windows: 23% of its time, then 21%.

## After an outage of the store

All three members were killed and started again, under 1,000 switches and 2,000 queries.

| etcd's cores a member | outage | results on time again after |
|---|---|---|
| 8 | 30 s | 7 s |
| 2 | 30 s | over 50 s |
| 8 | 5 minutes | commits about 35 s; the reader had the last result after 108 s |

No result was lost or wrong. After the 5 minutes, 9,434 of 279,878 named switches as missing, nearly all every switch, and more in the older windows. The guess is
that they were run again after their snapshots had been dropped.

A backlog made every node read all cursors in every window, and keep four full transactions in flight. Nodes now audit in turns, and send one.
Two later changes are not measured: a backlog's cursors are polled every second window, and a reader that is behind takes larger pages.

Half of etcd's CPU is its JSON gateway, and 7% the transactions themselves. A client that speaks gRPC is the next step.

## 320 stream nodes

`kestrel-1000-wide`, with two stream nodes on a host, had a median of 4.1 s, 6 late results and a switch named in every window, and **only 23% were exact**. An
earlier run, with four nodes on a host, had 2.2 s, 244 late and 87% exact. One round is 320,000 pulls. A host of 25 switches passed over 50,000 packets a
second, with its tunnel at 0.8 to 0.9 of a core, and first answers took over a second. A pull lives for 0.8 s, so many were probably sent
again. Whether the earlier first pulls made that worse is not known. The next bottleneck is that every node asks every switch.

## Growing under the storm

The first run found that a stream node that only its own file lists could never join, as planners refused its connection. In the second, 20 switches
joined within two windows, with the leading planner killed, and no result was late. But 16 such stream nodes took 80 s to join, so the cluster had
68 when it was shrunk. The cause is not known; the guess is the handshakes of their refused dials to every other node.
