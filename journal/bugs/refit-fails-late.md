# Under lowered limits, late queries failed though all fitted

**Who found it.** An independent model tester, who reviewed [an earlier fix](refit-fails-oldest.md).

**How it showed.** 24 small counts were added one by one, and `stages` went from 16 to 8. Seven to nine of them failed. Before that fix, none did.

**Cause.** That fix always admitted late queries one request at a time, and skipped the last resort of sizing all queries together. The first ones took the room that the rest needed.

**Fix.** The late queries are sized together beside the others, and if one then fails, all are sized together. Only if that fails too does age decide.
Placement is a heuristic, so it is not always better. Of 24 queries in 7, 6, 5 and 4 stages, 1, 6, 10 and 15 now fail, where 8, 6, 9 and 16 did.

**Test.** `Refit.LateQueriesThatFitTogetherDoNotFail`. Its first form, with 8 stages, passed without the fix, as its plan still fitted.
