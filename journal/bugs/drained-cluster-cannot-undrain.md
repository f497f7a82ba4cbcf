# With every switch drained, a restarted cluster refused `undrain`

**Found by** the independent model tester `deployment` (`drained_cluster_cannot_undrain`).

**How it showed.** The only switch was drained, and all nodes restarted. Every change failed with "does not know the time".

**Cause.** [Drained switches do not tell the time](drained-witnesses.md), so nobody did.

**Fix.** If all are drained, all tell it.

**Test.** `ClocksTest.test_a_cluster_whose_switches_are_all_drained_learns_the_time_after_a_stop`.
