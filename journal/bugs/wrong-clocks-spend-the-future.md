# Wrong clocks spent future windows, and deleted stored results

**Found by** an independent model tester, three ways: every clock stepped; the central host booted ahead and heard no switch; it stepped together with one switch.

**It showed** as hours of empty results for windows that had not come, which then never got true ones. In the second case the janitor deleted all earlier results as too old.

**Cause.** A node acted by its wall clock unless outvoted. Clocks that shared the error voted for it, and silence was no vote against it. The janitor's two checks, the settled mark and its own clock, shared the error too.

**Fix.** [One time for the cluster](../cluster-time.md), which has the figures and the tests.
