# Suspected alerts end and start again throughout a surge

**Found by** an independent model tester of the fixes.

**How it showed.** With a switch down, a throttled query gave 245 starts and 206 ends in 60 s.

**Cause.** A suspected alert ends once its key is no suspect, even if the result did not look at that key.

**Fix.** None has been tried.

**Test.** `UnseenTest.KnownBugASuspectThatHasHadItsTurnKeepsItsAlert`.
