# Nothing said that `ip.dst` cannot match a table's IPv6 prefixes

**Found by** the independent model tester `reports`.

**How it showed.** The same list as a set got a warning. As a table it got none, and the IPv6 victim had no row.

**Cause.** The warnings looked only at sets, and only at fields under their own names.

**Fix.** A table's keys get every check that a set's members get, also through a renamed column. A new one finds keys that are narrower than the `prefix(...)` which is looked up.

**Test.** `Warnings.PointOutKeysOfATableThatNothingMatches`. It failed before the fix. The tester's script now passes, with and without its trigger.
