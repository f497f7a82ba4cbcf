# Overlapping pieces counted twice if their times differed by a microsecond

**Found by** the independent model tester `inputs` (`overlapping_pieces_count_twice`).

**It showed** as `exact` 16,000 for 12,000.

**Cause.** `OverlapCheck` needs equal times, and the sample for twins ended before the copies began.

**Fix.** The sample now covers the whole window, so those windows are degraded, with true lower bounds. A tolerance in `OverlapCheck` was rejected without a trial, as it would take a flood that was written out of order for an overlap. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.PiecesThatOverlapBrieflyAreDoubledThoughTheirTimesDiffer` and `SoAreThoseThatOverlapForLong`. The tester's script exits 0, with and without `--control`.
