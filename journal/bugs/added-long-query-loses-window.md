# A long query that was added to a replay lost the window before a gap

**Found by.** The independent model tester `inputs` (`added_long_query_loses_window`).

**How it showed.** A minute with 300 packets had no result.

**Cause.** A replay runs on to the end of a long window only for the queries that it starts with.

**Fix.** Such a query is refused, with the advice to give it to `up`. Lengthening every stretch for any period would add an hour of waiting at each gap.

**Test.** `PastTest.ALongQueryIsRefusedIfTheReplayWouldCutOneOfItsWindowsShort`.
