# `query why` was certain that a row of the result was absent

**Found by.** The `clients` tester, an independent model (`why_whitespace`).

**How it showed.** It happened for a text with white space at an end or a comma inside, and for a mistyped value of a renamed column.

**Cause.** The typed key was read in one way only, and only columns that are named after a field were checked.

**Fix.** The key is read in every way that it can be meant, and is absent only if all of them are. A renamed column's type is taken from the result's values. Just keeping white space would have made `192.0.2.1, a.example` absent.

**A tester of the fix** (`r-clients`) found three more. The text `user=bob` in the column `user` was read only as a named column, so it was "absent".
` x` gave the row of `x`. And a text column whose values look like addresses was taken for addresses, so `10.0.0.0/8` was "present".
Now a part is also read literally, the text as typed comes first, and the types come from the plan. They are still told from the values
for a result whose version has left the plan. The answer then shows the rows that matched.
Putting the typed text first then made `a, b` ask about ` b` in a degraded result (`why_space`, by `r-inputs`), so a key that is in no row is read in the shortest way.

**Test.** The `WhyTest` cases after the first.
