# A closed terminal left the rules in GoBGP

**Found by** the independent model tester `services`.

**How it showed.** Rules stayed after 10 of 18 hang-ups.

**Cause.** The second SIGHUP interrupted the withdrawal, and also reached `gobgp`.

**Fix.** The first signal makes the blocker ignore further ones, and its commands run in sessions of their own.

**Test.** `InspectTest.test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts` now sends SIGHUP until the blocker has gone.
