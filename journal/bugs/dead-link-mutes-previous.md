# One dead link muted `previous` for its switch's other links

**Found by** an independent model tester (oncall).

**How it showed.** While an idle link was down, `suddenly_popular` raised nothing for a crowd on the healthy one.

**Cause.** A switch that was partial in two windows was left out of the suspects, as if it had restarted.

**Fix.** A partial answer says whether the switch has read the same links without a break since that window began. If all its answers say so, its windows are compared. A link that comes back, a read error or shedding ends that.

**Cost.** Losses that were much heavier in the earlier window can make a false suspect.

**Not chosen.** To compare any switch that is partial in all windows would suspect all its traffic after a restart.

**Test.** `QueryRunTest.ASwitchThatLacksTheSamePartOfEachWindowStillGivesSuspects` and `SwitchNodeTest.SaysWhyAndSinceWhen…`.
