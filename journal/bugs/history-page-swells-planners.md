# History unpacked 32 large results at once

**Found by** an independent model tester of the clients.

**How it showed.** `history` of a report with some thousands of wide rows swelled a planner: by 314 MB for results of 1.9 MB, where ranges of two windows took 90 MB.

**Cause.** Results that were still in the store were read and unpacked 32 at a time, whatever their size, and all went into one page.

**Fix.** A batch ends with the result that fills the page, and a page first asks the store for only four.

**Test.** `PastRoutesTest.APageHoldsFewLargeResults`.
