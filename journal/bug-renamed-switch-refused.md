# A renamed switch never joined

**Found by.** The `changes` tester, an independent model (`renamed_switch_refused`).

**How it showed.** It was refused because its old self had the address. So was a rename in one request.

**Cause.** The old self was found only by name, and a request's additions were judged before its removals.

**Fix.** A switch that asks to join from another's address replaces it. A refused change of nodes is tried again after the rest of its request.

**Test.** `MembershipTest.ARenamedSwitchTakesThePlaceOfItsOldSelf`.
