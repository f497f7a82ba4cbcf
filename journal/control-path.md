# The control path

**Problem.** With few packets, what is left of a window is plans, questions, answers and commits. That
must keep up on the wall clock with 200 switches, and with 1,000 switches and 2,000 queries.
`bench/control_path.py` measures it. The figures here are from one machine of 32 cores that other work
shared, on a slowed clock, unless they say otherwise.

## With 200 switches

The guess was the switch's scan of its tables for 500 queries. That was about 9 ms of a window, under a
tenth of the switch's CPU. The profiles showed other things.

| cost | size | what was done |
|---|---|---|
| Every node read the whole plan at each change | 160 KB a switch and 350 KB a stream node, at about 2 ms of etcd's CPU for each 100 KB | A zstd patch on the plan before, named by the hash of what it applies to. A node without that base reads the whole plan, so the stored format is the same. |
| A switch woke up for each of 100 slices, and for two timers | About 1,000 wake-ups a window on a slowed clock | Light traffic that can wait is read in strides of up to ten slices. An interface's cannot wait. |
| The transport walked all its peers ten times a second | 3% of a node or more | It visits only those with data in flight or a dial due. |
| A stream node walked the accounts of all queries at each step | A quarter of its CPU with 500 queries, and 70% with 2,000 and a backlog | It keeps a list of those in which it may have something to do. |

On an idle machine, the first three and other changes of the same day took a switch from 75 to 53 ms of CPU
a window, etcd from 4.2 to 3.2 s, and delivery at p99 from 0.70 to 0.52 s.

## With 1,000 switches

kestrel-1000 fell 30 s behind, with etcd at 11 cores. The suspect was the polling of cursors, which costs
etcd 37 ms for all 2,000. **That was the wrong guess.** In a profile of the backlog all of etcd's JSON
encoding was a tenth of its CPU. Four other things were at fault, and three of them fed themselves.

| cause | how it showed | what was done |
|---|---|---|
| A watch that was silent for 1.75 s was reopened at once, with a TLS handshake | Handshakes were 37% of etcd's CPU, which kept it silent. The collector got nothing for about a minute. | The silence limit backs off. |
| A grant covered the most that a round could bring | A quiet scan books seven or eight tuples a switch and uses almost none. So a node could ask three of its 31 queries at a time, and many ended throttled with no round at all. | A pull has one limit for all its asks, which the switch enforces. Small rounds book what their query usually takes, and are asked again where that was too little. |
| Each leaf of a new or degraded query took a summary from every switch | That is 2.8 million tuples, half of a window's budget. It throttled the runs, so they took summaries again. | A node with so many queries and switches takes them only in every eighth window, or for a degraded run that was not throttled. |
| Overdue switches were all probed, and more and more nodes took on a stuck query | From the code: up to 210,000 probes a second, and one more run of each query every 0.9 s. | A node sends 32 probes an interval until one ends a silence. Successors past the fourth wait ever longer. Polls and failed commits read only the cursors that moved. |

| at 2 million packets a second, 6 windows | speed | exact | late | delivery p50, p99 |
|---|---|---|---|---|
| before, stopped after 130 s | 0.3 | 31% of those delivered | not counted | 19 s for the first result |
| all but the summaries | 0.25 | 53% | 6,185 of 11,999 | 6.5, 13.8 s |
| all four, with five cores kept for etcd | 0.2 | 96.8% | 0 | 0.75, 2.5 s |
| and light rounds together, etcd sharing the cores | 0.25 | 96.6% | 369 | 2.3, 8.1 s |

The causes were not measured one by one. With a wide-area delay, light rounds still took turns, each a round
trip. On a model with the same ratios (200 switches, 16 nodes, a budget of 100,000, 120 ms), sending them
together took the exact share from 86% to 91%. Booking by the last run alone, in place of a fading peak,
changed nothing and was dropped.

Having owners tell their successors what they committed was not built. Polling was no longer growing with
the backlog, and a mark between nodes is a tuple, which piles up at a paused node as pings do.

The handshakes were dearer here than they need be: this machine's OpenSSL settings prefer P-384, which was
two thirds of their cost in etcd. Choosing the curve is left to those settings.

### What is left

- **One machine cannot run it at full speed.** A window takes 167 ms of CPU at each switch, 1.4 s at each
  stream node and up to 25 s in etcd, or about 90 cores. When the cores run out, etcd gets no more of them
  than one switch does, and delivery suffers first.
- **The next bottleneck is that every pull goes to every switch.** A node sent each switch about 17 in a
  window. Their reports are a third of all tuples. Handling messages is about half of a switch's CPU, and
  answering the asks an eighth. A relay at each site, merging 25 switches' reports, would remove most of both.
- **Network-wide queries outgrow a node's share.** Their thresholds are below the number of switches, so
  most cutoffs are 0. They run to their deadline, and they are the p99.

## Delivery

With switches 80 ms away, p99 was 1.6 s on separate machines. A log of each round, with the delay added
in the transport, showed a first round of 320 ms and later ones of 80 to 170. With enough CPU, the commit and
the feed added under 0.1 s. Once small rounds shared a grant, only runs that need about a node's whole
share waited for budget.

At the close a switch sealed in 2 ms and answered in 6. But it also spent 17 ms on the next window's program
and pins, and switches that share cores held each other up with that. It now builds those in the last tenth of
the window before, under the same limit on table writes.

| kestrel-calm at 10 million packets a second, on 5 cores at 0.3 of full speed | before | after |
|---|---|---|
| slowest seal, in windows 1 to 4 | 157 to 254 ms | 56 to 85 ms |
| median end of a run | 268 to 440 ms | 168 to 207 ms |
| delivery p50, p99 | 0.51, 0.89 s | 0.39, 0.62 s |

Each was run once, and the second also has the backoff and the limit on probes. A later commit had the same
ends of runs but a p99 of 1.13 s, on a busier machine. A switch with cores of its own gains little.

A median of 0.85 s on virtual machines looked like a regression from this change. The older commit showed
the same there: 67 switches on one host answered at once, and overflowed its network queue.

What remains in the tail is rounds, five to twelve for some kinds of query, and runs that need more than a
second of their node's share. Those end at 1.5 s or later unless they are divided.

## Details as built in 0.8.0

A switch builds the next window's tables towards the end of a window. Switches get plans from any of three planners, or from the stream nodes while no planner serves.
