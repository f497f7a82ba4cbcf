# A query that would fit is refused in a large request (open)

**Found by.** The model that wrote the shortcut.

**How it showed.** Behind hundreds of queries that find no room, one that needs no table of its own is refused. Sent alone, it is admitted.

**Cause.** After 128 layouts, one misfit speaks for all later queries of its coarseness.

**Fix.** None yet. Without the shortcut, each refused query costs a layout of all the others.

**Test.** `RevisionTest.KnownBugAQueryThatFitsIsAdmittedBehindManyThatDoNot`.
