# Events without labels got those of the version before

**Found by.** The independent model tester `clients` (`events_keep_dropped_labels`).

**How it showed.** After all labels were taken off a grouped query, its new starts had the old ones, and the old customer's token saw them.

**Cause.** A record stored its first event's labels once, with `{}` in their place, and reading filled in every `{}`.

**Fix.** That form is kept for records whose events all have the same labels. Others number their sets of labels from protocol level 2 on, and share nothing below it. Sharing nothing was not enough: the store refused 1,000 ends and 1,000 starts with 15 kB of labels each.

**Test.** `HandOverTest.AnEventWithoutLabelsGetsNoneFromItsRecord`, `AThousandAlertsWithTheLongestLabelsAreRelabelled`.
