# The blocker ignored `carpet_bombing`

**Found by** the independent model tester `services`.

**How it showed.** It logged that the victim was no single net.

**Cause.** It did not know that template's key, `net`.

**Fix.** It does, and the manual lists the keys.

**Test.** `InspectTest.test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts` failed on such a key before the fix.
