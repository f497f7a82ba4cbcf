# With 1,000 switches and 320 stream nodes, results name healthy switches (partly fixed)

**Found by** [a run on many machines](../delivery-time.md#320-stream-nodes): 23% exact, 6 results late, and switches named in every window.

**Reproduced** on virtual time, with 16 nodes, 1,000 switches, and a queue on each switch's link in which pulls expire.

| one pull from every node takes the link | exact, of 192 | pulls for each node, switch and window | runs, for 224 results |
|---|---|---|---|
| 0.4 s | 192 | 1.1 | 224 |
| 0.8 s | 192 | 1.5 | 236 |
| 0.9 s | 28 | 3.9 | 352 |
| 1.4 s | 14 | 2.5 | 417 |

**Cause.** It is a collapse. A node whose pulls are at the back of the queues hears nothing for 0.6 s, and takes itself for cut off. It probes,
its successors run its queries too, and the queues grow. The guess had been that expired pulls were sent again; that is the smaller part.

| tried | exact at 0.9 s | at 1.1 s |
|---|---|---|
| nothing | 28 | 18 |
| no sweep of probes over switches that already owe an answer, or were heard since | 28 | 20 |
| that, and a slow probe's answer allows no more probes | 28 | 18 |
| no sweeps at all | 28 | 18 |
| pulls live 1.5 s, not 0.8 s | 192 | 36 |
| pulls live 2.5 s, with the fewer probes | 192 | 42 |

None was kept. A longer life moves the edge by a tenth of a second, and makes every restarted node wait as much longer for its budget.
The rest needs a node to tell a slow link from a cut one, which would slow every failover, or fewer nodes that ask each switch.

**A second attempt** used the report with only a clock, which a real switch sends for an expired pull, as proof of a slow link. The rig was made to send it too.

| tried, with 400 switches; exact of about 200 | 0.9 s | 1.1 s | 1.5 s |
|---|---|---|---|
| nothing | 47 | 27 | 24 |
| ask again at once on that report | 32 | 27 | 24 |
| that, and no probes for two windows after it | 208 | 27 | 24 |
| that, 4 vain probes at a time and not 32, no sweep of links that owe an answer, and each node begins its probes at another switch | 208 | 107 | 44 |
| that, a wait of 2 s for stragglers after the report, and no debt for a pull whose run has ended | 208 | 208 | 24 |

With 50 switches, even the last row collapses at 1.1 s. Nodes at the front of the queues see no expiry, so they still take over from those at the back.
Five changes to how a node detects failures, for 0.3 s more, were not kept. One finding stands: all nodes probe the same first switches, whose links clog first.

**A third attempt** was [kept](../credits.md#slow-links). With 50 switches, results are now exact at 1.2 s, with no takeovers. At 1.5 s the test still failed.

**A fourth attempt** began with a trace of one link. From the first slow window on, every pull was late: a late pull is followed by another at once, so the queue never gets shorter than a credit's life.
Probes were a third of the load, but not the cause.

| tried at 1.5 s; exact of 176 in the slow windows | 50 switches | 400 |
|---|---|---|
| nothing | 8 | 8 |
| no probe for a link that has just answered | 8 | 8 |
| one pull at a time on a slow link | 8 | 8 |
| after a late pull, rest for its lateness | 8 | 8 |
| rest for 0.4 s more | 12 | 174 |
| all four | 140 | 176 |
| **credits live 1.5 s longer on a link that is known to be slow** | 176 | 176 |

A longer life had been tried first of all, and had failed only because nodes then took themselves for cut off. Its cost to restarts is avoided by capping such credits at half of the share.
A restarted node leaves that half free until every switch has answered it, as a link delivers the old process's pulls before the new one's.

The real roles were then run on the rig: the storm with 40 switches, 40 nodes and 240 queries, at 5 million packets a second, seed 601, ten windows, answers not checked. Their requests need about 0.15 Mbit/s at each switch.

| each switch's link, Mbit/s | exact of 2,400: before | longer credits | and one pull at a time (kept) |
|---|---|---|---|
| 0.25 | 2,399 | 2,399 | 2,399 |
| 0.19 | 2,006 | 2,317 | 2,367 |
| 0.16 | 1,266 | 2,042 | 2,225 |
| 0.13 | 566 | 620 | 1,275 |

No result was late. At 0.13, where the links cannot carry the requests, 51 results named a switch, against 52 before.

`--link-mbit` had given no results because it also slowed the links by which plans travel, before the first window too. A stream node's was clogged for 28 s at 0.4 Mbit/s. It now limits only the switches' links.

**What this does not show.** No result was late here: the late ones probably came from stream nodes that were short of CPU, two to a host.
One machine cannot run 1,320 processes in real time, nor saturate separate hosts' networks.

A switch that is short of CPU is another matter. Once it is over a window behind it skips packets, and results must name it.

**That left this open.** In the first slow window a node at the back hears nothing, so it cannot know that it is not cut off. From 1.7 s a round, the probes and takeovers of that window fill the links for good.

**On real processes,** the independent model tester `record` showed it with links that the calm questions fill to 70% (`slow_links_clog`). Three more changes were tried there, one run each, and none was kept.

| tried | exact of 240, in the first slow windows |
|---|---|
| nothing | 0, 0, 0, 0 |
| a connection is given up after 4 s without an acknowledgement, not 0.5 s | 140, 0, 0, 0 |
| that, and probes every 2 s while most switches owe an answer | 80, 0, 0, 0 |
| both, and no takeover from a cut-off owner before 2.5 s | 80, 20, 4, 0 |
| only the last two | 0, 0, 0, 0 |

So new connections add to the load. The guess for the rest is TCP's own retransmissions, as the queue jumps from nothing to 2 s at each close. When the limit was lifted, all results were exact again at once.

**A fifth attempt** recorded every packet on one link of that script. The link carries 13.5 kB a window, and the calm cluster sends 9.4 kB. Each loop that was cut showed the next, and each row is one run.

| what kept the link full | what was changed | exact of 240 in the last window |
|---|---|---|
| Two of TCP's timeouts ended a connection. From the third window on, the link carried nothing but new calls and their resets. | A stalled connection is given up only when a later call overtakes it, or after 20 s. | 0 |
| Probes went on at a fixed rate, and answers to expired pulls taught nothing. | A delay that two answers running show prolongs every wait in full. | 0 |
| Nodes took over each other's queries, which made two to three times the runs. | A successor allows for its own links' delay, both before the deadline and after it. | 0 |
| Pulls expired in the queue, and were followed by others. | A link whose queue outlasts a credit rests for as long. | 0, with 20 to 40 in some |
| A run that timed out made the next one ask for summaries, in pulls of 590 bytes for 400. Probes still came faster than their answers. | Such a run keeps the old hints, and a probe waits for twice the queue. | 240, from the 13th window on |

On virtual time, a first form clogged again every ten windows, as a link's delay was forgotten whole once it had halved. It now falls to that of the last answers.
The rig also showed that three switches had clogged for good at 1.5 s a round, where 50 did not, as all probes fall on the same links. Its switches now answer a very late pull with their clock, as real ones do.

**Cost.** Behind slow links, a node that is really cut off is replaced later, so its results are degraded for some windows. Messages from before a cut of under 20 s may arrive after it.

**What is left.** In the first slow window, TCP's own retransmissions double the load, and draining that takes about a dozen windows. Planners add to it, as they answer each poll of a switch that is behind with their whole list of plans. On the rig, rounds of 2.4 s do not recover.

**Tests.** `StalledPathTest`, and `CloggedLinksDrainAndStayClear` with its neighbours in `CongestionTest`. `KnownBugResultsAreExactWhileARoundTakesTwoThirdsOfAWindow` still fails, on the first slow windows.

**On many hosts again.** After these changes, [a run at a quarter of the packet rate](../wide-on-many-hosts.md) had no late result. But a few switches were short of CPU, most results named one, and p99 was 5.0 s.
