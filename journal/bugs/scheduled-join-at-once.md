# A switch whose file named a site joined before its scheduled window

**Found by** a model that reviewed the scheduled changes, as a lead, and an independent model tester of the operator's tools (`scheduled_join_early`).

**How it showed.** `add_nodes` with `window` and no `site`. The switch was started with a site in its file, and counted from the next window. In a cut-over, `exact` results then counted the traffic twice.

**Cause.** A new site is a move, and a move kept the old self's last window, but not its first.

**Fix.** A switch that moves by itself keeps all the terms of its old self.

**Test.** `MembershipTest.ASwitchWhoseFileAddsASiteStillJoinsAsScheduled`.
