# A result whose past rested on samples said `exact`

**Found by** an independent model tester (ledger).

**How it showed.** Once the only sampled switch was drained, `busy | anti join earlier(busy, …)` was `exact`, though only samples vouched for the windows that it read.

**Cause.** A kept window had the reason `sampled` only if one of its rows was inexact, and a result took `sampled` only from its own run.

**Fix.** Each sampled window keeps that reason, and a result that reads one has `sampled`.

**Cost.** A kept window's format has no room for the rate, so such a result gives one unchecked switch at 1 in 1. A window that was also throttled or coarse keeps that reason instead.

**Test.** `PastTest.AResultIsSampledForAsLongAsItsPastIs`.
