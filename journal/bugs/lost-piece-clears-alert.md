# An alert ended as `cleared` in the middle of a lost piece of a capture

**Found by.** An independent model tester (`lost_piece_clears_alert`).

**How it showed.** A flood on both sides of 12,000 lost windows got an `end`.

**Cause.** Every window that a replay skipped counted as silence.

**Fix.** Only those that are known to be empty do.

**Test.** `AlerterTest.ALossThatIsSkippedClearsNoAlert`.
