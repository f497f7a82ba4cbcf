# `bytes / 1 bps` was up to half too high, or gave no row

**Found by** the independent model tester `reports`.

**How it showed.** A steady 32,000 bit/s came out as nothing, 48,000 and 34,285 in windows of 6, 12 and 60 s.

**Cause.** A rate was rounded to whole bytes before any arithmetic on it. `limit * 1 bps` was 0 for the same reason.

**Fix.** Sums, products and quotients carry the rate as a fraction, which is rounded once at the end.

**Test.** `Rates.AreRoundedOnlyAfterTheArithmeticOnThem`. It failed before the fix. The tester's script now passes, with and without its trigger.
