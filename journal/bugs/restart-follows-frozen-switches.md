# A node that started after a freeze took the frozen switches' time

**Found by** an independent model tester (`restart_follows_frozen_switches`).

**How it showed.** Most switches' machine was frozen for 20 s, and a stream node restarted before NTP acted. Its results were 20 s late, and named the healthy switch.

**Cause.** Only a node that already knew the time refused to follow switches back.

**Fix.** A starting node ignores the switches' time if the store and its own clock both say that a later one has come. It takes its own clock if that agrees with the store, and otherwise counts on from the stored time.

**Test.** `WitnessesTest.ANodeThatStartsAfterTheFreezeDoesNotFollowThemEither`. It now stores the time as a planner does. Without that, no node could tell the freeze from its own clock being ahead.
