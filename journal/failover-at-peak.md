# Staying exact through a failover

**Problem.** In the fault test on separate machines, about 1% of steadily exact results were `throttled` near a
stream node's failure. The guess was that successors paid more for lack of hints. The logs said otherwise: one query
took 771 tuples at a successor and 721 at its owner. Most losses were light queries, which had waited behind
flooded ones and ran out of time after 8 to 16 rounds. So hints are still not copied.

To compare designs we ran the simulator's world on small-surge's traffic: seeds 1 to 3, 42 windows with 30 of surge,
a round trip of up to 110 ms, and two of eight nodes killed or paused about every 12 s. A *loss* is a `throttled` result
after three exact ones, of about 10,300, leaving out the surge's first window. Other parts of the product changed between
the rows, so only the last three compare. Counts this small move by about five with any change.

| design | losses | rows given |
|---|---|---|
| One level for all that want more (before) | 33 | 167,000 |
| Every run goes first until it is seen to need too much, and may run until 3.7 s | 27 | 143,000 |
| Only queries that were not throttled last time; one is finished at a time | 18 | 153,000 |
| Later code, with the priority turned off | 29 | 155,000 |
| The same with it, and with usual needs before runs that outgrow theirs | 8 | 160,000 |
| That, and a waiting run is also begun at a less busy peer | 7 | 146,000 |

- **Equal shares were the mistake.** A node with four runs of 3,000 tuples and room for three finished none.
- **Room that is kept is often wasted.** A trace showed a third of the share idle, kept for one heavy run's later rounds.
  Only a light run's worth is now kept from runs that can be exact.
- **Second runs at peers** were tried twice, and dropped. About 400 of them saved one result, as in a surge no node is idle.
- **A higher limit** for going first, 2.5 seconds of the share in place of 1.5, saved nothing.
- **Overtime until 3.7 s** made a result late in the fault test, when a watcher's planner fell silent just then. It now
  ends at 2.85 s, and at 3.3 s near a failure. Takeovers end by 3.3 s too.
- **Pongs first listed** each costly query's recent tuples. Those are records, and would count against the budget, so a pong
  has one word that names the throttled queries.
- **Putting every throttled query last kept it throttled**, for 3 to 8 windows in the fault test. Only one that proved greedy
  now goes last. The table is from before that change and the next two. On seed 1 alone, the first two raised exact results from
  3,817 to 3,854 of 4,300, but also losses from 4 to 12, and 7% fewer rows were given.
- **A first round's price misjudged light runs** in 2 of 1,500 seeds of the simulator, as it has room for 1,200 entries and
  the shares there are smaller. It is now allowed four times as much.
- **A run was divided only among two peers or more.** In seed 1656 a failure left one, and the result was degraded. One
  is now enough while a peer does not answer.

What is left is heavy queries, of half a second's share and more, when several meet on one node. In the simulator,
whose surge lasts two windows and whose shares are tiny, nothing was gained: failovers degraded 103 of 771 heavy results,
against 280 of 2,252 before.

## A replay over its share

With 1,000 switches and 64 nodes, an unpaced replay put 31,520 tuples in a second on a node whose share is 31,250.
Reading the code, only pings and pongs can do that: they repeat by the wall clock, while the budget's clock stands still
for as long as nodes compute. A test that pings a waiting node gave 32,877. The run itself was not repeated.
Not counting repeats would have hidden real messages, so one that does not fit now moves the clock on.

## Twins on one node

The short fault test failed once on ca4c2d6, with 55 of 63 results exact beside the surge. Five copies of an attacked
query needed 1,040 tuples each on a node that has 6,000 a window and had taken over others. Their usual needs were cut
evenly, so four stopped at 620 to 900. Usual needs are now met one at a time, and the planner keeps queries that read the
same packets apart. The test then passed 7 times of 7, but it also passed 6 of 6 without the change, so that shows only that
nothing broke. Reading such twins once for all would be the real cure, and is not built.

## Twin runs, with and without faults

The fault test kept failing as `exactness_lost`, so we ran each seed of the simulated small surge with and without
faults: seeds 1 to 6, 44 windows with 38 of surge, and one or two of eight nodes killed or paused every 13 s.

We had taken every loss near a fault for the fault's. That was wrong. Without any fault a run lost 21 steady results in the
surge's first window, and 10.7 later; with faults, 21 and 10.2. Heavy queries at the edge of a node's share come and go, and
the overtime after a failure saves about as many as the failure costs. But the twins also showed losses that were the
failure's alone, some of them runs of 48 to 400 tuples. Traces of each grant gave two causes.

- **Reservations added up to more than the successor could take.** A light run that had passed its own then had an allowance
  of nothing, and waited for its last round while a hopeless run spent 4,000 tuples.
- **A hopeless takeover spent its reservation just before the next close,** and so took that window's first second.

| in twelve faulty runs | exact, of 52,800 | lost near a fault, and exact in the twin | of those `throttled`, and light in the two windows before |
|---|---|---|---|
| before | 47,973 | 44 | 13 |
| hopeless runs yield to the next window, and keep only a light run's worth of their reservation | 47,988 | 42 | 12 |
| the first of those, and near a failure light runs' usual needs are as firm as reservations | 48,015 | 35 | 3 |

The second row was dropped also because it took from reservations when nothing had failed. The last three needed
840 to 2,525 tuples in that window without the fault. Counts move by about five with any change, since plans then differ.

Moving the heaviest queries first when nodes are rebalanced, with each counted at half a node at most, gained nothing: 20,051 exact
results in five faulty runs against 20,054. Choosing successors by load was not built.

After `crowded` failed on 839cabd, runs near a failure were allowed to go on until 4.6 s. In eight faulty runs that lost 33 results
against 28, and delivered one after 7.4 s. It was dropped.

## Details as built in 0.8.0

| after the close | what happens (`stream/timing.h` has every delay) |
|---|---|
| 0.3 s | A switch that has not answered is probed, and asked again if the question was lost. |
| 0.7 s | If the result is not committed, the next three working nodes in line ping those before them. |
| 1.2 s | The first in line whose predecessors are silent or cut off takes over. |
| 3.4 s | Runs stop waiting for a silent switch, and name it as missing. |
| 3.5 s | At this deadline, runs report what they have. One that a failure has put off gets a third of the time left until 6 s. |
| 3.7 s | The next in line takes over, even from an owner that answers. The one after it follows 0.9 s later. |
| 5.6 s | The line is drawn anew, so that the result does not depend on nodes that are gone for good. |

These waits grow with the delay that most links have lately shown, so that slowness is not answered with more load. A node whose own links are slow is as much slower to replace one that hears nothing,
and a link whose queue outlasts a credit gets no questions until it has had time to drain. A stalled connection is replaced only once a new one gets through before it, or after 20 s.

Nodes also ping their predecessors once a window, and one that cannot hear a switch asks up to 15 fixed others about it. Nobody else pings, so that load does not grow with the cluster.
After an outage each query catches up by itself, and one that is far behind holds up no other.
A late window that no switch within reach still holds gets its result without a run.
