# A drain was dropped when its switch moved

**Found by.** The `changes` tester, an independent model (`drain_lost_on_move`).

**How it showed.** A drained switch came back on another address, and its packets counted.

**Cause.** It got a new id, and the drain went with the old one.

**Fix.** A new id is drained if it has a drained switch's name or address.

**Test.** `MembershipTest.ADrainFollowsASwitchThatMovesOrIsRenamed`.
