# A burst of changes in a surge costs dear results their exactness (open)

**Found by** the fault test: `faults run full --members --clocks --seed 711`, as `exactness_lost`, on df37932 and 03d0355.
Each time, three results of queries that the surge strains were lost in a burst, where 0.1 or 0.2 are usual. Both records are lost.
The second run also [named a switch needlessly](switch-clock-was-ahead.md), which is fixed.

**Cause.** Newcomers that the surge hits are admitted whole, as their reservations are small, and then share the budget's room for surges.
A running result that takes several seconds of a node's share loses to them in three ways:

1. Their first rounds, and then their fair parts, go before it. Over 4 s of a share, it has no place for its usual needs.
2. Their parts count in a node's load, so that node turns its part away, and two of its parts meet on another.
3. Once throttled, it is no longer steady, and does not get its place back.

That is shown on virtual time. That it is what happened to those three results is inferred: `incomplete_flows_13`, `new_tcp_connections_14` and
`suddenly_popular_35` are hit by the surge, and the first two take about 19,000 tuples each, which is 4 s of a share. They are exact, by 2.2 to 2.6 s, only in windows that leave room, and often lose together.

**A burst is not their only cause.** These runs had the fault test's cluster, no fault, and a surge of 100 windows, on a busy machine.
A loss is a degraded result after three exact ones, of an untouched query that is degraded five times or more.

| run | losses in bursts | in other windows |
|---|---|---|
| a burst every 18 s | 3 of 11 | 16 of 49 |
| the same, and any steady result keeps its usual needs | 5 of 46 | 13 of 205 |
| no changes | | 7 of 98 |

The check pools such queries with strained ones that hardly ever lose, and takes their losses to be independent. So it fails when a burst happens to follow a spell in which
they were exact, and passes otherwise. It was left as it is.

**What failed.** Each was tried on virtual time, with a running result of 1,000 to 10,000 tuples, and 4 to 16 newcomers. None keeps a result of 5,000 exact beside four flooded ones.

| attempt | outcome |
|---|---|
| Any steady result keeps its usual needs | Hardly any change there. On real processes it lost less, as above, but it [once cost a third of a surge's rows](../spreading-queries.md#the-scheduler), and goes against the promise of fair parts. |
| And it goes early in time | Some smaller results hold. This one lasts a window longer, and its parts are then turned away. |
| A steady part is never turned away by its usual node, alone or with both | No better, and some smaller results became worse. |

Admitting every newcomer as late during a surge was not tried: a query that is added to look into the attack would then name nothing.
A fix probably needs a rank for queries by their age, in the scheduler and in placement.

**Wrong guesses.** Lost pins, new view ids and owners that move. Pins and owners outlast a change, and the test below has neither views nor pins.

**Test.** `FloodedNewcomers.KnownBugADearResultStaysExactBesideFour`.

## Every run of this seed since

| commit | verdict |
|---|---|
| de465aa | Passed, of 28,389 results compared. The clock's step fell at a harmless moment, and bursts lost 1 of 89. |
| with both fixes of named switches (e4bdcb2's changes) | **Failed** as `exactness_lost`: 6 in a change of members, where 1.8 are usual. Bursts lost 0 of 88. Nothing else failed, of 28,930 results compared. |

Those six are `incomplete_flows_13` and `new_tcp_connections_14`, throttled together three times: twice as a switch came back, and once just after a stream node left.
So a change of members can also tip these results, which have no slack. That was not looked into further, and has no test of its own.

## With the one rule

A result that was exact last time now [keeps its worth](../scheduling-rule.md) whatever its size, and dear newcomers' load does not turn its parts away.
The test above passes, and is no longer expected to fail. The long fault test was not run for that change.

## What is left

Many light newcomers that are past their reservations still go before a dear running result that is past its own: `FloodedNewcomers.KnownBugADearResultStaysExactBesideABurstOfLightOnes`.
We did not rank them by age. Where queries were added one at a time, an old flooded query would then starve every light one that an attack has just hit.

We also tried ranking a light result with the steady ones only once it is steady itself. The test still failed, and so did `Schedule.NoNumberOfRowsOutbidsALightResult`.
