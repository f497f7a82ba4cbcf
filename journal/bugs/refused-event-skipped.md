# An event that a webhook refused for a second was lost

**Found by** the list of known bugs at the start of the round.

**How it showed.** After three answers of 400, 413 or 422 within 0.75 s, the event was never posted again. A receiver with a bad release lost every alert until it was mended.

**Cause.** An output had only a position, so it could either wait or skip.

**Fix.** Refused events are stored together with the position, and posted again (`delivery/refused_events.h`). Three other designs were rejected on paper:

- Waiting for ever lets one bad event silence the pager.
- Holding only that alert's later events means that a refused `update` keeps back the `end`.
- Posting a refused `start` after its `end` was taken leaves the alert open at the receiver. So that `start` is given up, and `status` says so.

**Cost.** Up to 1 MB in the store for each output, which is written again when it changes. A receiver that refuses events on purpose now counts as failing, and makes `run` exit with 1.

**Tests.** `ServerTest.AnEventThatAWebhookRefusesForASecondStillReachesIt`, `RefusedEventsTest`, and those of `api/output_loss_test.cc`.
