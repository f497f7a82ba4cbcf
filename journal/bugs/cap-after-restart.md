# After the planners restarted, results took nearly twice their cap

**Found by.** A model that read the code. The `operator` tester reproduced it (`cap_after_restart`).

**How it showed.** 178 MiB were kept under a cap of 96 MiB.

**Cause.** A new leader weighed older results at 8 MiB a sweep, and counted the rest as nothing.

**First fix.** It weighed 64 MiB a sweep, which left an excess of about an eighth for three minutes. Guessing the weight of the rest could delete results that fit.

**Fix.** The leader stores the weight of each window that the alerts have passed, and a new leader reads those in its first sweep.
It reads back only what was stored while no planner led, and there one reading takes many windows if they are nearly empty.

**Cost.** One small key for each window, and two more transactions in a sweep. A store of an earlier release has no weights, so its first leader reads it back as before.

**Tests.** `JanitorTest.ANewLeaderTakesTheStoredWeightsAndNeedsNoNewResult`, `KeepsToTheCapWhileItWeighsOlderResults` and `WeighsAnHourOfOlderResultsInItsFirstSweeps`.
