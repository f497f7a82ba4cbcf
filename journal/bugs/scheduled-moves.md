# A scheduled move came at once, and a move cancelled a scheduled removal

**Found by** the `r-store` tester, an independent model (`sched_stream_move`, `file_cancels_schedule`).

**It showed** in two ways. A stream node whose move was acknowledged for a later window was shown as down at once. And a switch that was due to leave, and restarted at another address before then, was counted for good.

**Cause.** A stream node's id has one address for all windows. A switch that moves gets a new id, which had no end.

**Fix.** Such a move is refused, with the way round it: add a new id and remove the old, in one scheduled request. A switch that moves by itself takes its old id's end.

**Tests.** `MembershipTest.AStreamNodesMoveCannotBeScheduled` and `ASwitchThatMovesByItselfStillLeavesAsScheduled`.
