# Under `nohup`, a logout stopped the blocker

**Found by** an independent model tester of the clients.

**How it showed.** It withdrew its rules in the midst of an attack.

**Cause.** Our fix for a closing terminal handled SIGHUP even where it was ignored.

**Fix.** It leaves an ignored SIGHUP ignored.

**Test.** `test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts`.
