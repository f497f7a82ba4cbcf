# A filter with two tables held up every other change

**Found by** the independent model tester `stress`.

**How it showed.** A planner priced it for 50 s, and then again while it had the turn.

**Cause.** Two lists of prefixes were intersected pair by pair.

**Fix.** Each prefix is sought in the other, sorted list.

**Test.** None was added, as only the time differs. The property tests cover the intersection, and the tester's script the time.
