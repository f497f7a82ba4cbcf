# Suspected alerts end and start again throughout a surge

**Found by** an independent model tester of the fixes.

**How it showed.** With a switch down, a throttled query gave 245 starts and 206 ends in 60 s.

**Cause.** A suspected alert ends once its key is no suspect, even if the result did not look at that key.

**Fix.** A result that names only some keys keeps the others' alerts open. That ends after 100 windows, as a false suspicion would otherwise last as long as its query is degraded. A turn comes within 64.

**Test.** `UnseenTest.ASuspectThatHasHadItsTurnKeepsItsAlert`.
