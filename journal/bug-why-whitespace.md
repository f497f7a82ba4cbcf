# `query why` was certain that a row of the result was absent

**Found by.** The `clients` tester, an independent model (`why_whitespace`).

**How it showed.** It happened for a text with white space at an end or a comma inside, and for a mistyped value of a renamed column.

**Cause.** The typed key was read in one way only, and only columns that are named after a field were checked.

**Fix.** The key is read in every way that it can be meant, and is absent only if all of them are. A renamed column's type is taken from the result's values. Just keeping white space would have made `192.0.2.1, a.example` absent. The price: a text column whose values all look like addresses refuses other text, with a clear error.

**Test.** The three `WhyTest` cases after the first.
