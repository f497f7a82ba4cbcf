# A drain was dropped when its switch moved

**Found by.** The `changes` tester, an independent model (`drain_lost_on_move`).

**How it showed.** A drained switch came back on another address, and its packets counted.

**Cause.** It got a new id, and the drain went with the old one.

**Fix.** A new id is drained if it has a drained switch's name. A first fix also matched by address, and a new model tester (`drain_passes_to_other_switch`) showed that this drained a switch that nobody had drained.

**Test.** `MembershipTest.ADrainFollowsItsSwitchAndNotItsAddress`.
