# In an upgrade, a token's nets did not hold

**Found by** an independent model tester (`nets_ignored_in_upgrade`).

**How it showed.** A new planner made a token with nets, and an old one admitted its query on all traffic. The query ran on after the upgrade.

**Cause.** [Nets](limited-writer-reads-all.md) were accepted at any protocol level, and old planners ignore the field.

**Fix.** A token with prefixes is refused below level 2. One with `all` is still made, as it means the same to every planner.

**Test.** `RightsTest.NoTokenGetsNetsWhileAnOldPlannerCouldIgnoreThem`.
