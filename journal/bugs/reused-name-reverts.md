# An expired query's text replaced an acknowledged one

**Found by.** The `changes` tester, an independent model (`reused_name_reverts`).

**How it showed.** A query that took the name of an expired one got version 1 again. A new layout then put the old text in its place.

**Cause.** The catalog forgot the versions of queries that expire, and rebasing knew a query by its name and version.

**Fix.** The catalog remembers every name but the random ones of `query run`. So whatever is keyed by name and version (hints, pins, alerts) means one text. Rebasing compares the text too, as an earlier release may have forgotten a name.

Each other name that ever ran now stays in the catalog, as those of removed standing queries always did.

**Test.** `RevisionTest.TheNameOfAnExpiredQueryGetsItsNextVersion`, `RevisionTest.ALayoutNeverBringsBackAnotherTextOfTheSameVersion`.
