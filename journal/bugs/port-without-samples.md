# A port without samples counted as checked

**Found by** an independent model tester (samples), and another in outside as a sparse port that went unseen.

**It showed** so: Bounds of 11,000 against 21,000 packets, and a flood of 2.7 million ruled out after a restart, all `checked`.

**Cause.** Counters were compared only for ports that this process had had a sample of, and a rate was forgotten after five idle minutes.

**Fix.** Every physical port is judged, by its own rate or the sparsest, unless it is a core port or under `unsampled_ports`. A rate is kept while its counters come. See [the design](../sflow-accounting.md).

**Cost.** A port that is not sampled on purpose must be listed.

**Test.** `AccountingTest.APortThatNeverSamplesRaisesUpperBoundsUnlessItIsDeclared` and `AnIdlePortKeepsItsSparseRateWhileItsCountersCome`.
