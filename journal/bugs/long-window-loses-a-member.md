# A switch that joined, left or moved had no packets in the open long window

**Found by.** The reviewer who listed the promises, as a weakening in the manual.

**How it showed.** Adding or removing a switch degraded every query with `every`, and up to an hour of that switch's counts were in no result.

**Cause.** A switch counted whether or not it was a member, so its long tables could hold packets that another had counted too. Stream nodes therefore did not read it.

**Fix.** Long tables pause in the windows in which the switch is no member. That alone would be wrong for a switch that hears late of a change. So those windows are hashed into the views' ids on both sides, and a switch that counted other windows does not know the view. A new field in the question would have done the same, but a switch of the last release already gives the right answer to an unknown id.

**Left open.** A switch whose site changes starts anew under another id, and loses what it had counted.

**Test.** `LongMembersTest.ASwitchCountsUntilItLeaves`, `ASwitchCountsInEachOfItsTerms` and `ASwitchThatMovesCountsOnce`. `ASwitchThatHearsLateOfItsRemovalIsMissing` guards the hash. The first three failed when stream nodes asked for the whole period again. The last failed when neither they nor the switches hashed the absences.
