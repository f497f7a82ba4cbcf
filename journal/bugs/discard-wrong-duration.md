# After a discard, an alert said that it had lasted one window

**Found by** an independent model tester of the operator's tools (`discard_wrong_duration`).

**How it showed.** An alert began while the clocks were two hours ahead. Its `end` had a duration of one window, and a `since` two hours later than itself.

**Cause.** The repair keeps an alert's first window, which is part of its id, and the duration was counted from that.

**Fix.** The alert's beginning moves back to the first true window that has its key.

**Tests.** `RewindTest.AnAlertOfTheFutureLastsFromItsFirstTrueWindow`.
