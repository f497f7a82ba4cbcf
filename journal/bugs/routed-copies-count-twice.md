# A router's late copies counted twice

**Found by** the independent model tester `inputs` (`routed_copies_count_twice`).

**It showed** as `exact` 24,000 for 12,000 with copies that were 2 ms late, and 23,000 with copies from a window's 1,001st packet on.

**Cause.** A twin had to come within 1 ms, among the first 1,000 frames.

**Fix.** The sample covers the whole window, and a packet that comes again with fewer hops left is a twin at any delay within it. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.CopiesAreFoundAnywhereInAWindow` and `ARoutersCopiesAreFoundThoughLateAndFew`. The tester's script exits 0, with and without `--control`.
