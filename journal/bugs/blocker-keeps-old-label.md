# The blocker went by a label that had been edited

**Found by** an independent model tester of the clients.

**How it showed.** It blocked TCP SYN for an alert whose label had become `block = "UDP"`.

**Cause.** It kept what an alert's first event said.

**Fix.** An event with another label withdraws the rules, and the victim is inspected anew.

**Test.** `test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts`.
