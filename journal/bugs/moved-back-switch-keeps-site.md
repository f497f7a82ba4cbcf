# A switch that moved back stayed in the site that it had left

**Found by** the independent model tester `deployment` (`moved_back_switch_keeps_site`).

**How it showed.** A switch moved to a host in another site and back, without `--site`. `exact` rows went on counting it in the second site.

**Cause.** A move marks the site that it carries over as the request's, so that the new host's file need not name it. The same mark made the switch ignore any site that it had had before, as a file must not undo `--site`.

**Fix.** That second rule now holds only if a request changed the site. The earlier ids of the name show this, so no stored format changes, and a switch that is in the wrong site mends itself after the upgrade.

**Test.** `MembershipTest.ASwitchThatMovesWithoutASiteTakesThatOfItsNewFile`.
