# A relabel that raced a replan made its query a newcomer

**Found by** an independent model tester, from reading. It was reproduced in a unit test, and not on separate processes.

**How it showed.** The query lost its measured room, and its standing as one of the first plan.

**Cause.** A new layout is brought up to date by admitting the versions that it lacks. The old version had been ended by then, so admission did not see a relabel.

**Fix.** A version that the layout has under other labels takes that one's room.

**Test.** `RevisionTest.ALayoutThatARelabelOvertookLeavesTheQueryItsRoom`.
