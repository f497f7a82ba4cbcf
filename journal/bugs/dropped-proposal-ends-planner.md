# A write that etcd dropped in a handover ended a planner

**Found by** an independent model tester (outside).

**Cause.** A leader that hands over answers "raft proposal dropped" with gRPC's unknown code. The client took that for final, so a planner that was publishing the first plan exited, and changes got 503.

**Fix.** It is one of the refusals after which nothing was applied, and the call is sent again. Guards now hand over for damage too, so it would have become more common.

**Test.** `StatusOfMember.AWriteThatALeaderDropsAsItHandsOverMayBeSentAgain`. The tester's script exits with 0.
