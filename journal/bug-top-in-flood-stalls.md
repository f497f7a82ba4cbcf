# `top 1000` stalled every stream node in a spoofed flood

**Found by.** The `answers` tester, an independent model.

**How it showed.** Results came over 20 s late, and each node took about 1 GB.

**Cause.** `BlameRivals` copies the doubts of every rival into every unsure row.

**Fix.** None yet.

**Test.** `Cost.KnownBugTopDoesNotCopyEveryRivalsDoubtsToEveryRow`.
