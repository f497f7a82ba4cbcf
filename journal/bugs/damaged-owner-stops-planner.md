# A damaged mark made a planner refuse its own history

**Found by** an independent model tester of the operator's tools.

**How it showed.** With one bit of `history-N/owner` flipped, the planner did not start, and advised deleting the folder.

**Cause.** The mark, which [our own fix](history-folder-by-number.md) added, had no checksum.

**Fix.** It has one. A folder with a damaged mark is treated as one of an earlier release, whose files the store must know.

**Test.** `HistoryFolderTest.ADamagedMarkLeavesItToTheStoreWhoseItIs`.
