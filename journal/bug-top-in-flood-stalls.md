# `top 1000` stalled every stream node in a spoofed flood

**Found by.** The `answers` tester, an independent model.

**How it showed.** Results came over 20 s late, and each node took about 1 GB.

**Cause.** `BlameRivals` copies the doubts of every rival into every unsure row.

**Fix.** Past a million copies the unsure rows share the doubts out, so each doubt is still in some row. Doubts choose questions and reasons, never bounds. A step after such a `top` that drops rows drops their shares, which may cost rounds.

**Test.** `Cost.TopDoesNotCopyEveryRivalsDoubtsToEveryRow`.
