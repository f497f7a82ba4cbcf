# A disk that was full for seconds deleted the recording

**Found by** an independent model tester (upkeep).

**How it showed.** Another program filled the disk for 8 s, and all earlier windows were gone.

**Cause.** Each refused write worked out the allowed bytes anew, from one reading of the free room.

**Fix.** The allowance is the most that any reading of the last ten minutes gave, counted in windows. A failed reading counts for nothing, a recording under a tenth of the reserve is never cut, and a large cut is logged.

**Cost.** The store waits ten minutes for the recording's room.

**Test.** `AgentTest.OnlyALastingShortageOfRoomDeletesThePast`.
