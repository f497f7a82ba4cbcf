# Later requests overlooked a change that was scheduled

**Found by.** A model that read the code. The `clients` tester reproduced the first part (`scheduled_removal_metrics`).

**How it showed.** A one-off took the name of a query whose removal was scheduled, and ended it early. Adding a text that was scheduled for later said `unchanged`, while the old text ran on.

**Cause.** Any query with an end passed for a one-off, and `unchanged` did not ask when the text starts.

**Fix.** A one-off cannot take the name while the standing query runs. A text is unchanged only if it starts no later than the request asks.

**Test.** `RevisionTest.AQueryThatExpiresCannotCutShortAScheduledRemoval`, `RevisionTest.ATextThatIsScheduledForLaterStartsNowWhenItIsAddedAgain`.
