# `--prune` passed over a query whose removal was scheduled

**Found by** an independent model tester of the clients (`scheduled_removal_stays`).

**How it showed.** The query ran on for up to 100 windows. A second, later removal also reported its own window, though the earlier one held.

**Cause.** Pruning took "has a last window" for "is a one-off question".

**Fix.** It asks whether the query expires. A removal's verdict gives the earlier end. The tester also noted that `query show` gives a scheduled version; that is the text that was last acknowledged, and the manual now says so.

**Test.** `RevisionTest.PruningTakesThePlaceOfALaterRemoval` and `ASecondRemovalGivesTheWindowOfAnEarlierOne`.
