# `query why` gave bounds that left out the true value

**Found by** the `t-clients` tester, an independent model (`why_wrong_bounds`).

**It showed** as `n 20000` with the bounds `1..8000`, for a coarse query with a single key.

**Cause.** A row lies within the bounds of *a* narrowest entry. Two entries had the same keys, and `why` took the later. A typed prefix that meets several entries had the same fault.

**Fix.** The bounds of all entries that may hold the row are joined. An entry is passed over only for a narrower one that covers the whole key.

**Test.** `WhyTest.JoinsTheBoundsOfAllEntriesThatMayHoldTheRow`.
