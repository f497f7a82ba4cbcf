# A request id was forgotten just before its ten minutes were over

**Found by.** The `clients` tester, an independent model (`receipt_short`).

**How it showed.** A retry after 599 s made the change again.

**Cause.** A receipt lived for 119 to 120 sweeps of 5 s.

**Fix.** It lives for at least 145. Sweeps still follow the cluster's speed, so at `--speed 10` the ten minutes take one.

**Test.** `JanitorTest.AnIdLastsItsTenMinutesWheneverItComesBetweenSweeps`.
