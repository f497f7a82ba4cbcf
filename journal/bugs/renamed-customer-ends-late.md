# A renamed customer's old alert ended after its new one began

**Found by.** An independent model tester.

**How it showed.** With the keys `customer, net.dst`, renaming the customer started the new alert, and ended the old one later as `query_changed`.

**Cause.** The first key column always counted as part of the victim.

**Fix.** It counts only if the key has no address. The tester proposed to drop it beside any field, but then two customers under `customer, udp.srcport` would be one victim.

**Test.** `AlertRulesTest.ALookedUpValueMayComeBeforeTheVictim`.
