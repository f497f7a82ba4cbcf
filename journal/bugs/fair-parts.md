# Fair parts throttled a query that the flood missed, and spread tuples too thin

**Found by** two independent model testers who read [the third attempt](newcomers-starve.md): `fair_parts_starve_bystander` and `fair_parts_name_nothing` were its doing, and `surge_throttles_missed` is in 0.5.0 too.

**How it showed.** With 600 tuples a second on each node, a steady query within its reservation was `throttled` in 6 of a flood's 7 windows. Sixteen flooded distinct counts named 13 to 20 rows in all, where they had named 136.

**Causes.**

1. A run lost its reservation's place in line as soon as its *guessed* need passed it. A divided result's guess can be twice the truth.
2. Fair parts went before runs of usual size, and could use the room that is kept for surprises.
3. A result that had had little was priced as light. With many of them, all were light, and each got too little to reach a sample.

**Fix.** A run that seems to need up to twice its reservation keeps its place until it has spent that. Usual runs go before fair parts, which leave the kept room alone. The rule on prices is undone.

**What failed.** We first blamed the even cut of fair parts, and gave them whole to the cheapest: that changed nothing. Turning the attempt's rules off one at a time, on ten unpaced replays, found the third cause.
Without rounds that hold their room, `twins` failed twice. With fair parts using the kept room, the sixteen counts named 119 rows, but `surge_throttles_missed` came back.
Two versions of a simulator test for the third cause passed with and without it, so only its script shows that one.

| script | before | now |
|---|---|---|
| `fair_parts_starve_bystander`, windows degraded | 6 of 7 | 0 |
| `surge_throttles_missed` | shows | does not, in two runs |
| `fair_parts_name_nothing`, rows | 13 and 20 | 62 |

**Since closed** by [the one rule](../scheduling-rule.md), with which both tests below pass. Before that, 62 rows are still under half of what they named before fair parts. In the tightest replays the bystander is still throttled: 8 results over nine replays, against 20 before fair parts.

The simulator shows both, with four switches and one node of 600 tuples a second. No fix was tried.

| expected failure | shows | with the trigger left out |
|---|---|---|
| `TinyBudget.KnownBugMostOfSixteen...` | Sixteen counts name no victim in four windows, on three seeds. | Four name 40 rows. With ten times the budget, all sixteen name some. |
| `TinyBudget.KnownBugSixteenFloodedCountsLeave...` | A query that takes 804 tuples in every window is `throttled` in all four. | Beside one flooded count, or sixteen calm ones, it is exact. |

That bystander is over its reservation, and relies on the promise about usual needs. One of 684 tuples stayed exact, and so did every one within its reservation that we tried.

**Test.** `Schedule.ARunThatSeemsToPassItsReservationGoesBeforeFairParts`.
