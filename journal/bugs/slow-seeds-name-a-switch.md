# Some simulated runs with slow switches name a switch without cause

**Found by** `simulate --first 3020000 --seeds 300`, on seeds that nothing had run before. The 300 plain seeds from 20000 all passed.

**How it shows.** Seeds 3020065, 3020147, 3020169 and 3020235 have results that say `switch_missing` for no cause. In 3020169 a light query is also starved. No row or bound is wrong.

**What is known.** All four also fail at 37761c22, so the narrower rule for [a run's end](../first-second.md) is not the cause. At 4813ff13 only 3020235 fails, so three may be regressions, though changes of timing move such failures from seed to seed.

**Fixed** by [one rule for naming a switch](../naming-a-switch.md), which has the causes. `Mixed.ASwitchThatOnlySealsLateIsNeverNamed` has the seeds.
