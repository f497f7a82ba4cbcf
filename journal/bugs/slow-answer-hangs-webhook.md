# Interim answers held up a webhook for ever

**Found by.** The independent model tester `limits` (`slow_answer_hangs_webhook`).

**How it showed.** A receiver sent `102 Processing` every 5 s and never a final status. The event was not tried again, and no failure was shown.

**Cause.** Every interim answer restarted the request's only timer.

**Fix.** A request that needs only a status has one deadline for it, from when it is written. It gets more time once, if bytes are waiting then, as the planner itself may have been paused.

**Test.** `HttpClientTest.InterimAnswersDoNotProlongTheWaitForAStatus`.
