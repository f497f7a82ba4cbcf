# Under lower limits, the names decide which query fails

**Found by** an independent model tester of the fixes.

**How it showed.** `z_old` failed, and the later `a_new` ran.

**Cause.** Planning afresh orders queries by their text, and admits them as one request.

**Fix.** None has been tried.

**Test.** None yet.
