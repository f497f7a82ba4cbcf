# A switch that `node add` had moved kept a site that nobody gave it

**Found by** the independent model tester `t-operator` (`moved_switch_keeps_site`).

**How it showed.** Switch `b` had no site, was moved by `node add` without `--site`, and was later renamed `b2` in its own file. `exact` rows then had `switch = "b2"` and `site = "b"`.

**Cause.** A move by request keeps the old site, and marks it as the request's, so that the new host's file need not name it. It did so also where the site was only the switch's name.

**Fix.** That site is not marked, unless a request gave it.

**Test.** `MembershipTest.AMoveByRequestGivesASwitchThatIsItsOwnSiteNoOther`. The tester's script passes too.
