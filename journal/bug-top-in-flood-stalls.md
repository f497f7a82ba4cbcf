# `top 1000` stalled every stream node in a spoofed flood

**Found by.** The `answers` tester, an independent model.

**How it showed.** Results came over 20 s late, and each node took about 1 GB.

**Cause.** `BlameRivals` copies the doubts of every rival into every unsure row.

**Fix.** The rivals' doubts are one bundle, which the unsure rows share: see bug-above-average-blowup.md.

**What failed.** Dealing the doubts out among the rows, past a million copies, still left a result 7.0 s late. A later step that dropped a row also dropped its share.
With bundles the worst is 5.2 s, where the run meets its deadline, on four cores. That window has no rows. The profile is flat.

**Test.** `Cost.TopDoesNotCopyEveryRivalsDoubtsToEveryRow`.

**A later run** of the script, on a machine that ran many other tests, failed narrowly: two windows came at 5.9 and 6.0 s, degraded with no rows. It failed again on a quiet machine, at 6.0 and 5.5 s. So this is much better, but not closed.
