# `set-time --discard` and `drain` waited for each other

**Found by** the independent model tester `deployment` (`discard_and_drain_wait_for_each_other`).

**How it showed.** A cluster had run an hour ahead, and restarted with the right time and one of its two switches. No command could give it the time.

**Cause.** A discard counts silent switches as dissent, and they cannot be drained while the time is not known.

**Fix.** `--without` names switches that are gone, and the refusal says so. A switch that answers cannot be named, and the other nodes must still agree.
Ignoring all silent switches would let a few slow clocks delete true results, which is what the rule is for.

**Test.** `ClocksTest.test_a_discard_can_leave_out_switches_that_are_gone`.
