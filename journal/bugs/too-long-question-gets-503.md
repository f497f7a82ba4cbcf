# A question over a fixed limit got 503

**Found by** an independent model tester (outlets).

**How it showed.** `--windows 2000` was tried at every planner until the timeout.

**Cause.** The limits gave the status that means to try again.

**Fix.** They are bad input.

**Cost.** None.

**Test.** `AgentTest.AQuestionOverALimitIsBadInput`.
