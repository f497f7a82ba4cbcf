# One length groups IPv6 victims by /24 too

**Found by** an independent model tester of the clients.

**How it showed.** With `group_alerts_by` on a renamed column, IPv6 customers shared an alert.

**Cause.** The demand for two lengths goes by the column's name.

**Fix.** None has been tried.

**Test.** `KnownBugOneLengthIsRefusedForARenamedColumnOfBothVersions`.
