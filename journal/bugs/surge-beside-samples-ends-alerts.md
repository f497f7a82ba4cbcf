# Beside a sampled switch, a surge ended true alerts

**Found by** an independent model tester (samples).

**It showed** so: Six alerts ended as `no_longer_seen` while their attacks went on.

**Cause.** Every doubt had the reason `sampled`, so the estimate passed for complete.

**Fix.** A row that is in doubt on the estimates too keeps its own reason.

**Cost.** None.

**Test.** `SampledRunTest.KeysThatAnExactSwitchCannotNameAreNotBlamedOnSampling`.
