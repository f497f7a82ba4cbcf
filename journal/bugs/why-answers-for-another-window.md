# `query why --window` answered from a result that did not cover it

**Found by.** The independent model tester `clients` (`why_answers_for_another_window`).

**How it showed.** After `every` was edited, a window in an attack was certainly `absent`.

**Cause.** The window was rounded up by the newest version's period.

**Fix.** The query's first result from that window on is used, if its own start reaches back to it.

**Test.** `PastRoutesTest.AWindowIsAnsweredOnlyByTheResultThatCoversIt`.
