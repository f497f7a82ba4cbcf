# A removal that was called off still ended a long query's alerts

**Found by** an independent model tester of the fixes.

**How it showed.** An edit that began with a long window replaced a removal that was scheduled inside it. All alerts ended as `query_removed`, and started again.

**Cause.** The catalog compared the removal with the new version's first result, and not with the start of that result's window. [The earlier fix](undone-removal-loses-window.md) covered this only while the old version was still in the plan.

**Fix.** It compares with the start.

**Test.** `PastTest.ARemovalThatIsCalledOffAtALongWindowsStartEndsNoAlert`. It failed before.
