# The drain policy drained a working switch for good

**Found by** the independent model tester `deployment` (`policy_drains_answering_switch`).

**How it showed.** The leading planner could not reach a switch that the stream nodes heard. The switch was stopped for 3 s, with `after = "20s"`. It was drained, and stayed so.

**Cause.** The silence was timed by the leader's own contact, and one result that named the switch confirmed it. Only the leader could take a switch back.

**Fix.** Every window whose results have the switch's packets now ends its silence. A planner that does not lead takes a switch back too, two windows later than the leader would.
With the policy on, each planner so parses eight results in each beat.

**The fix caused a bug,** which a new independent model tester found (`follower_undrains_cut_switch`). If only a follower reached a switch, it and the leader undrained and drained it for ever.
A follower now takes back only a switch that it had lost too (`ASwitchThatOnlyAFollowerStillHearsStaysDrained`).

**Tests.** `DrainPolicyTest.SparesASwitchThatRestartsWhileThePlannersCannotHearIt` and `TakesBackASwitchThatOnlyTheLeaderCannotHear`.
