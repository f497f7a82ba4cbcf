# An alert ended in mid-attack when its switch flapped

Fixed. A review of [the rule for outages](alerts-never-end-in-an-outage.md) found it by reading.

The hold for `no_longer_seen` began with the first window in which the reporting switches lacked the key, and no window in doubt began it again. That had two effects.

- Two windows of evidence, an end hold apart, ended an alert, whatever lay between them.
- An attack enters at one switch, which dies. The alert rightly stays. The switch returns for one window in which the key is in doubt, and dies again.
  That outage began after the hold, so the alert ended at once, though its switch had never shown the key to be absent.

A window that says nothing of the key now starts the hold again, as it does for `cleared`. An outage that begins before the new hold is over keeps the alert open.
The cost is an alert that stays open longer where suspects are often incomplete. They were in 2 of 7,968 results of `small-outage`.

**Tests.** `ASwitchThatIsBackTooBrieflyToRuleTheKeyOutEndsNoAlert` and `AWindowThatSaysNothingOfTheKeyStartsTheHoldAgainInAnOutageToo` failed before the fix.
The fault test's checker had the same mistake, which is why the two agreed on 3,000 random histories. With the new rule, they agree on 3,000 others, which have 3,588 such ends.
