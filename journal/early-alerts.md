# Alerts that do not wait for their results

## The problem

An alert needed a committed result, and a result needs every switch. With one of 20 switches paused for 2.4 s at each close, on real processes, 0.7.0's alerts came 2.58 s after the close at the median.
The other 19 had proved most of those rows within a tenth of that.

## What was chosen

A run's node stores a *notice*: a result with only its certain rows, and every key in doubt. The alerter takes it through the same rules as a result, with one more phase and one more kind of evidence.

| question | chosen | others, and why not |
|---|---|---|
| Which queries? | Any. The rows are those that the bounds make certain whatever the missing switches say, as in a degraded result. | A list of the templates that more packets cannot refute. It would be a second proof beside the bounds, and would miss users' own queries. |
| Who writes? | The node that runs the part. It assembles the query with the other parts unknown. | The owner alone. That needs a new message and a grant of tuples, and waits up to 0.2 s for the owner's next question. |
| When? | Between rounds, if the last went on without a switch that is still expected, or every 0.4 s. | After every round. Each look evaluates the query twice more, and a healthy result is only a round or two away. |
| How does an alert start once? | The alert's own phase. A notice needs no cursor, as a second one finds the alert certain. | A log with a cursor in the alerter's transaction. A lost notice only costs time, so that would buy nothing. |
| How is a stale notice told? | One read of its query's cursor on arrival, and then the alerter's memory of what it has judged. | A condition on the cursor in the writer's transaction. A part's node does not follow that cursor. |
| Where do its events go? | `events/<window>/.<revision>.<query>`, which sorts before the result's. | A suffix on the query's name. A reader of the store would then get them after the result's events, and a live reader before. |
| May it pass an earlier result? | No. It waits until that is judged, so a query's events stay in window order. | Passing it. A late result would then have to leave such alerts alone, and the fault test's promise of order would go. |

The study expected `suddenly_popular` to qualify. It does not when the slow switch is paused, as that switch also holds the previous window, which could refute the row.

The study's traps:

- **Edits and drains.** A notice has the plan guard, and a plan is refused for a window that has one. Earlier planners do not check that, so notices begin at level 3.
- **Receivers drop repeats by `id` and `window`.** So the window's result adds no event for an alert in the phase `kEarly`. It cannot end or displace it either, even with no end hold.
- **Restarts and copies.** A notice rests on the same answers and bounds as a result, so those need nothing new.
- **Transit.** The samples of the switches that have answered are compared before each look. A packet that entered at the slow switch and is counted at another still counts once, which is true unless the query cares where.
  Such queries get no notice on live switches while a first answer is owed. That is tested in the simulator with planted samples, and not on real interfaces.

## Measured

All on three cores of a host with a load of 60 to 90, one run each, with no delay on the links. The script pauses one of 20 switches from 0.1 s before each close to 2.4 s after it.

| version | median seconds from the close to a certain `start` |
|---|---|
| 0.7.0 | 2.58 |
| with notices, and rounds that wait 0.6 s for a switch | 0.72 |
| and with rounds that go on after 0.2 s | 0.28 and 0.26, in two runs |

In the last run, 36 of 54 alerts were early, after 0.22 to 0.28 s. The other 18 came with their results, after 2.5 s. Notices were written 0.20 to 0.27 s after the close, so the store and the planner added about 20 ms.
There were 33 notices in the ten slow windows, four in two windows just after another switch was killed, and none in any other window.

In a flood of 800 victims that 150 queries each report, on two starved cores, the first two windows had 128 and 77 notices. Later ones had up to 17, and most had one.

400 simulator seeds with a slow switch, random faults, edits and drains compared 33,946 early alerts with the truth, and found none false or doubled. The fault tests `short` and `mixed` had 541 and 168.

## What stands in the way

- The target of 0.25 s is missed by 0.01 to 0.03 s, and would be by about 0.1 s more with switches 80 ms away. Nearly all of the time is the 0.2 s for which the first round waits.
  A look as soon as the answers pause would save about 0.1 s where the first round proves the row. It needs a cheap test for which runs to look at, as the count of certain rows is known only between rounds.
- [Alerts before the close](digests.md) has since shortened that wait, and lets a notice pass earlier results.

## Details as built in 0.8.0

### When an alert waits

| an alert waits | if |
|---|---|
| for the close | the query counts distinct things, mirrors packets, uses `top`, `every`, `previous` or `earlier`, is keyed by `switch` or `site`, or has [`group_alerts_by`](../docs/operations/alerts.md#one-alert-for-one-attack) |
| | the attack enters at [sampled routers](../docs/operations/sampled-routers.md), or is too small for each switch to count it by name |
| | the switches have more to tell than fits in a twentieth of the budget, or the stream node has no tuples to spare, as in a surge |
| for its result | a slow switch could refute the row, as in `syn_flood`, `top`, or an anti join with `previous` |
| | the query has just been replaced, and has open alerts, as the result decides [which of those go on](../docs/operations/alerts.md#when-a-query-changes) |
| | several switches are [live](../docs/operations/live-interfaces.md), and the query reads `switch`, `site`, `in_port`, the VLAN, the frame's length or the hop limit. Only all switches together can show where a packet has entered. |
| | the query has no [room](../docs/operations/alerts.md#the-limit) for it, or over 256 of its keys are proved at once |
| | a node still runs release 0.7.0, or the cluster is an unpaced replay |

The window still gets its one result, which causes no further event for the alert. It does count towards the alert's `peak`, and the next window brings an `update` if a value is then twice its lower bound.
If an early `start` passes earlier results, `awaited_window` names the first, and those results leave the alert alone.
