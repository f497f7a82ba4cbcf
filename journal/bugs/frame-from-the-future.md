# One frame dated in the future stopped a live capture

**Found by** a reader of the code, as a lead. It was shown in a unit test with a real ring and a clock of the test's own, not by setting a host's clock.

**It showed** as a ring that yielded nothing until the frame's time came. After a clock was hours ahead for a moment, a quiet link's windows would be `exact` and empty.

**Cause.** The reader stops at the first frame that belongs to a later window, and never asked whether that window had begun.

**Fix.** A frame over 0.25 s ahead of the clock is counted as lost, which degrades the window, and the reader goes on.

**Test.** `LiveSource.AFrameFromBeforeTheClockWasSetBackHoldsUpNoOther`.
