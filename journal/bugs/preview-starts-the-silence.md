# A stall that began before the preview named its switch

**Found by** the independent model tester `core` (`single_stall_is_named`).

**It showed** when a switch stalled from 1.2 s before a close to 2.7 s after it. All results of the node that asked for the preview named it, and were given up at 2.55 s.

**Cause.** The 3.4 s of silence were counted from the first unanswered pull, which was the preview. A probe had the same effect, and peers probe when they are asked.

**Fix.** Silence counts from when a result lacks the answer, and for a preview or a probe from the next close. It is part of [the rule for blame](../witnesses-for-blame.md).

**Cost.** The one node that previews no longer names a dead switch 0.9 s before the others.

**Test.** `TakeoverTest.ASilenceCountsFromTheCloseIfNoResultLacksTheAnswer`.
