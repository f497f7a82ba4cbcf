# A failure erased the notice of an output's gap

**Found by** an independent model tester of the clients (`output_gap_notice_erased`).

**How it showed.** A webhook lost 8 of 10 events while it was away. Once it was back, `status` had no problem.

**Cause.** A loss and a failure shared one sentence, so the failure replaced the loss, and the first success cleared both. A new leader cleared it too.

**Fix.** The stored problem holds both, and a loss is shown for five minutes from the first success after it.

**Tests.** `OutputLossTest.ALossStaysNamedThroughAFailureAndANewLeader`.
