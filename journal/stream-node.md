# The stream node

## Time that a pause or a step cannot bend

The budget must hold in every second, also just after a pause. A role has only a clock that can step,
and timers. With grants expiring by the clock, a woken node would free them all, grant again, and then
take in the old answers and the new ones together. So the node counts *awake* time from its ticks, at
most two ticks at once, and keeps the budget and all patience in that. The price is a span of 1.04 s in
place of 1 s, and a longer one while the node computes.

## Probes in place of resends

Repeating an ask doubles the load on a switch that is only slow, and each copy needs a grant of its own,
which stays locked for 1.3 s if the switch is dead. An overdue switch gets an empty pull instead, at one
tuple. If that overtakes the ask, the ask was lost and is sent again. A loss costs one more round trip.

## Who is owed a result

A name can be added and removed again within one outage, so the newest plan does not tell which results
are owed. Walking every plan since the floor would mean loading 1,200 of them after an hour of churn.
Commits therefore carry a `settled` mark now and then, and a new node starts from it.

## What the simulator found

The first 1,500 seeds had 40 failures, and the first 10,000 after those fixes had 2. None was a wrong,
missing or doubled result; one was late.

| seeds | what happened | fix |
|---|---|---|
| 28 | A run that had waited for budget gave `deadline` as its reason. | It remembers having been throttled. |
| 9 | Results named switches that were healthy. A node whose clock was put right still held them silent; a planner with a slow clock started a plan in a window that had begun; a switch stayed partial after its clock was ahead for 26 ms. | One switch coming back forgives all, if most were silent. Planners check their clock against five switches. The switch always rewinds. |
| 2 | A planner with a fast clock put off every change for five hours. | The same clock check. |
| 1 | 8.6 s of pings piled up at a paused node: 396 tuples in a second, against a share of 365. | Pings to a silent node thin out, and those beyond the headroom count against grants. |
| 6 of a later 1,500 | A running query lost its spare pins and spills, and two keys in one cell stayed in doubt for good. | A few of each are reserved. |
| 1 of a later 1,500 | A node lost its links in a late round, and blamed the few switches that it had asked. | An overdue switch makes the node probe all the others. |
| 1 of 10,000 | A planner paused between its check of the time and its commit. | It checks again after writing the plan's body. |
| 1 of 10,000 | A node that restarted without the store said that it was able, so its successor waited; the result came at 6.8 s. | It is able only once it has read the cursors. |

A second 10,000, after other changes, had 4 failures, all under a tight budget: a node that was cut off
from the switches committed a poor result just as its links came back, or just before its successor would
have finished. A run now gets more time when its links return, and late runs end ahead of the last resort.

A third 10,000 had one: 489 tuples against a share of 488, when pings from a pause had used up the
headroom. Every ping now counts against grants, and the headroom is only for those still to come.

A wrong guess: thinning out pings seemed free. It made a successor keep a query for two more windows,
since a node that wakes doubts its clock and dropped the pings that were waiting. It now answers them once
its clock is confirmed.

## Details as built in c54366f8

### A failure

The first in line after an owner is in another zone. Once a window, each node pings those just before it in line until three answer. So it moves up past any number that are down or not yet started.
A node that cannot hear a switch asks up to 15 fixed others about it. Nobody else pings, so the part of its share that a node keeps free for pings
follows the number of its queries, and not the size of the cluster.
A node whose own results are late takes over only from nodes that have been silent for 2 s.

A node that cannot reach most switches, or one that a peer reaches, counts as cut off. After a long outage of the store, a node that answers
is given time to commit the results that it holds, as the switches may have dropped their windows.
