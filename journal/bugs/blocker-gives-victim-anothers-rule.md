# The example blocker gives a group's small victim another's rule

**Found by** an independent model tester (`outlets`). **It is still open.**

**How it shows.** One alert has two victims with different reflections, one 14 times the other. The smaller gets a rule for the larger one's port, and none for its own.

**Cause.** A group's victims are inspected as one, and the report does not say which victim had which kind of traffic.

**What could mend it.** The report should list each kind's victims. Inspecting each victim alone afterwards would take a quarter of an hour for a carpet, and sorting victims by size would miss those of like size. Neither was built.

**Test.** `BlockerTest.test_known_bug_a_groups_small_victim_gets_a_rule_for_its_own_flood`.
