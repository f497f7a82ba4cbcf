# Between two pulses, the blocker dropped only the good clients

**Found by** the independent model tester `services`.

**How it showed.** A pulsing flood on port 80 led to one rule, for port 443.

**Cause.** `inspect` sees the traffic after the alert, which was a pause. Nothing checked that the attack was in it.

**Fix.** A rule needs the query's own row for the victim in the inspected window. Until then the blocker inspects again at once, so that it does not fall into step with the pulses.

**Test.** `InspectTest.test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts` has a case for it.

**Cost.** A query with `every`, or one that fires once, can no longer block. Neither can show that its attack was in the sample.
