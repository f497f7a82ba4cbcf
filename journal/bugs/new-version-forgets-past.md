# Any new version of a query with `earlier` forgot its past

**Found by.** It was left open when `earlier` was built (`journal/earlier.md`).

**How it showed.** After an edit of a label or a table, `newly_popular` named every popular host.

**Cause.** Kept rows belonged to one version, and the past began with that version's first result.

**Fix.** The plan names the version that began the past, and a new version inherits that if it keeps the same rows. A cluster does so once all its nodes are upgraded. Deciding it on the stream nodes, from the last stored record, was rejected, as that record may be lost and nodes would then disagree.

An independent model tester broke my first version twice. It handed one customer's past to the next with the label, so a change of hands now starts afresh. And it inherited from the highest version, even if that never ran.

**Test.** `PastTest.ANewVersionGoesOnWithThePastIfItKeepsTheSameRows` and `ThePastOutlastsAnEditThatIsCalledOffButNoChangeOfHands`.
