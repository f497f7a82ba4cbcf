# After the planners restarted, results took nearly twice their cap

**Found by.** A model that read the code. The `operator` tester reproduced it (`cap_after_restart`).

**How it showed.** 178 MiB were kept under a cap of 96 MiB.

**Cause.** A new leader weighed older results at 8 MiB a sweep, and counted the rest as nothing.

**Fix.** It weighs 64 MiB a sweep, so the excess is about an eighth. Guessing the weight of the rest could delete results that fit.

**Still open.** That eighth, for up to three minutes. The cap is a quarter of the quota, so the store does not fill. The cure is for the leader to store its total.

**Tests.** `JanitorTest.WeighsAnHourOfOlderResultsInItsFirstSweeps`, and `KnownBugKeepsToTheCapWhileItWeighsOlderResults`, expected to fail.
