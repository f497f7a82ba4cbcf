# Nested ranges doubled their rows with each line

**Found by** an independent model tester (guards).

**How it showed.** Ten ranges that began at one address were refused if the widest came first.

**Cause.** A narrower range that came later took a prefix by giving its two halves, and the next one four quarters.

**Fix.** A first pass finds the narrowest row of each prefix. A range leaves out those of its prefixes that lie in a narrower row's. That also reads a prefix inside a range, and lets the narrower of two crossing ranges win.

**Cost.** A table with ranges is parsed twice.

**Test.** `TableForms.NestedRangesHaveTheSameRowsInAnyOrder` and `TheNarrowerOfTwoRangesThatOverlapInPartWins`.
