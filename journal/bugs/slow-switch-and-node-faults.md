# A slow switch and a failed stream node together can degrade a result

**Found by** the simulator's seeds with [slow switches](../slow-switches.md), which excuse nothing for a late seal. About one in 300 fails, and no result was wrong or late. Both traced cases had a tight budget and three switches. Seed 3000375 named a healthy switch too. It was not traced, and passes at 3c323c86. [Other seeds still fail](slow-seeds-name-a-switch.md#still-open).

| seed | what happens |
|---|---|
| 3000747 | Two stream nodes fail, and a successor begins after the next window's close. One pull carries its questions about both windows, and so waits for the later seal. The result names a switch that had long sealed its window. |
| 3000265 | The owner is cut off from the switches and the store while it waits for a slow switch. It regains the store, begins again with no room, and commits a `throttled` result before its successor's exact one. |

**Seed 3000265 is fixed.** A run judged whether its node was cut off by its own open questions, and one that had no room to ask had none. It now also goes by the node's links, and so leaves the result to the successor.
`Mixed.SlowSwitchesCostNoPromise` has the seed.

**Tried.** A pull of its own for each window that the switch is not known to have sealed. Its extra reports cost a crowded node one exact result in six, and kept clogged links from draining.
A probe now asks about the earlier window first, which mends the first case unless most links have lately been slow, as probes are then rare.

**Seed 3000747 is fixed** by [one rule for naming a switch](../naming-a-switch.md).
