# An attack during Alertmanager's absence could page nobody

**Found by** the independent model tester `services` (`ended_attack_pages`).

**How it showed.** The manual said that such an attack notifies nobody, and in the tester's runs it paged late. Which of the two happened depended on whether its start and end went in one post.

**Cause.** Alertmanager sends nothing for an alert that is resolved before its group is next looked at.

**Fix.** An alert's end is dated at least 7 s after it was first posted. To hold the end back instead would have delayed live alerts by that much for each attack in the backlog.

**Test.** `ServerTest.AnAlertThatHasEndedWhenItIsPostedFiresLongEnoughToPage`.
