# A query that would fit was refused in a large request

**Found by.** The model that wrote the shortcut (K27).

**How it showed.** Behind 320 queries that did not fit, one that needed no table of its own was refused. Sent alone, it was admitted.

**Cause.** After 64 layouts, one misfit spoke for later queries with the same tables, and after 128 for all of its coarseness.

**Fix.** The shortcut is gone: every refusal comes from a layout with that query in it.

**Cost.** Requests that are mostly refused take longer. With 1,000 such queries on the unit tests' switches, 0.5 s became 1.7 s; with 4,000, 1.3 s became 13 s.
[An earlier measurement](../changes-that-do-not-wait.md) on a cluster gave 6 s and 21 s for 1,000. The work is done in a rehearsal, so it holds up no small change, but a very large request may need a longer `--timeout`.

**Test.** `RevisionTest.AQueryThatFitsIsAdmittedBehindManyThatDoNot`.
