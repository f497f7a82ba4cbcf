# Any new version of a query with `earlier` forgot its past

**Found by.** It was left open when `earlier` was built (`journal/earlier.md`).

**How it showed.** After an edit of a label or a table, `newly_popular` named every popular host.

**Cause.** Kept rows belonged to one version, and the past began with that version's first result.

**Fix.** The plan names the version that began the past, and a new version inherits that if it keeps the same rows. A cluster does so once all its nodes are upgraded. Deciding it on the stream nodes, from the last stored record, was rejected, as that record may be lost and nodes would then disagree.

**Test.** `PastTest.ANewVersionGoesOnWithThePastIfItKeepsTheSameRows`.
