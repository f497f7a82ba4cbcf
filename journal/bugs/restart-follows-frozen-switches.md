# A node that starts after a freeze takes the frozen time

**Found by** an independent model tester of the fixes.

**How it showed.** Results were 20 s late.

**Cause.** [The fix](frozen-switches-drag-time.md) protects only nodes that were running before the switches' machine was frozen.

**Fix.** None has been tried.

**Test.** `WitnessesTest.KnownBugANodeThatStartsAfterTheFreezeDoesNotFollowThemEither`.
