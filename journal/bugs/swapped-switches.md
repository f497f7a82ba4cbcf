# Two switches that traded addresses never joined again

**Found by** an independent model tester of the operator's tools (`swapped_switches`).

**How it showed.** With their addresses exchanged in the file, both stayed `starting`, and every result named them.

**Cause.** Each was refused because the other still had the address. They also ask one at a time.

**Fix.** A planner repeats the last three seconds' refused wishes with the next one. If every refused change of a request succeeds once the movers' old addresses are set aside, all are made.

**Tests.** `MembershipTest.TwoSwitchesCanTradeAddresses`, and the one after it.
