# A scheduled `prune` on full switches removed the old queries and refused the new

**Found by.** A model that read the code.

**How it showed.** With `prune` and `window`, the old queries were ended at that window, and the new ones were refused for want of room. Nothing ran after it.

**Cause.** The plan starts at once, so the new queries need their tables while the old ones still hold theirs.

**Fix.** If a scheduled request removes a query, and refuses one that would fit at its window, every query change in it is refused, with a reason that says to send it when it is due.
This covers `remove` too. A query that would be refused anyway still stops no other.

**Not taken.** Admitting them needs a second plan at the far window. That holds up every other change until then, which is [another bug](scheduled-drain-blocks.md).
The test that was expected to fail asked for admission, and was replaced.

**Tests.** `RevisionTest.AScheduledPruningWithNoRoomToWaitChangesNothing` and `AScheduledPruningWithRoomSwapsTheQueriesAtItsWindow`.
