# A scheduled drain put off every other change

**Found by.** The `changes` tester, an independent model (`scheduled_drain_blocks`).

**How it showed.** After a drain 90 windows ahead and an undrain 180 ahead, every change waited for 180 windows. So did changes after a scheduled change of nodes.

**Cause.** Such a plan was published at the far window, and no plan starts before the latest. The limit of 100 windows counted from that plan.

**Fix.** The limit counts from now, and every plan starts soon. A drain has a first and a last window, as members' terms had, and goes by the switch's name.
A change holds from its window on, and cancels what was scheduled for that node from then. No window may be left without a switch or a stream node.
The manual and the API's description now agree (D13), and a change waits at most for a plan two windows away, or for a slow planner (W26).

**Not taken.** Keeping the request, for the leader to publish when it is due. The acknowledged window would be missed whenever the store was away then.

**Cost.** Plans have a new layout, and the catalog has `scheduled_drains`. A stream node that is to leave gives up its queries and its part of the budget at once, and only helps until its window.
The queries of one that is to join are run by the others until then. `status` lists the members as they will be.

**Tests.** `RevisionTest.AScheduledDrainHoldsUpNoOtherChange`, `AScheduledDrainCoversItsOwnWindowsUntilAnEarlierChangeReplacesIt`, `TheLimitOnSchedulingCountsFromNow`,
`MembershipTest.AScheduledChangeOfNodesHoldsUpNoOther`, `AnEarlierChangeTakesThePlaceOfAScheduledOne` and `NoWindowIsLeftWithoutASwitch`.
