# One rule that GoBGP refused stalled the blocker

**Found by** an independent model tester of the clients, by reading.

**How it showed.** It was not seen in a run. The blocker would have inspected no further victim.

**Cause.** It took every rule that it had not announced for one over the cap.

**Fix.** Only rules that found no room are over the cap.

**Test.** `test_a_rule_that_gobgp_refuses_keeps_no_other_victim_waiting`.
