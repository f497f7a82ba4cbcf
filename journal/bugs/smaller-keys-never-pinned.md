# With too few pins, the smaller keys were never exact

**Found by** an independent model's audit of [an earlier fix](refining-without-a-pin.md), which had only renamed their reason.

**It showed** in a test with 40 steady victims and 16 pins. In 200 windows, 16 victims were ever exact.

**Cause.** Every run asked for pins for its largest keys, so the same keys got them each time.

**Fix.** If there are more candidates than reserved pins, the last sixteenth of those pins, and at least one, go by lot to keys that are in doubt. The keys that they displace come next, so they lose nothing if the table's pool has room.
The turns lie within the reserved pins because a run cannot know where the switch will cut its list.

**Cost and limits.** Up to a sixteenth of the pinned keys are no longer exact in every window. A lot gives no bound on the wait. A key that has shown under an eighth of the threshold is no candidate, and a query that gets no pin at all has no turns.

**Test.** `FewPinsTest`, with and without pooled pins that the switch lacks. Both cases failed before the fix. The test was then made smaller, with 24 victims and 60 windows.
