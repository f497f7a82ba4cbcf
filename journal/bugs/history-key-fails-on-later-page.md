# `history --key` stopped at a page of other columns

**Found by** an independent model tester (tester30).

**How it showed.** A query's key was edited from an address to a port. `history --key ADDRESS` printed 201 of 241 results, and exited with 2.

**Cause.** A key is refused if it fits no result, but each page judged that alone. Only a key with a column's name was trusted after the first page.

**Fix.** A later page trusts any valid key, unless its results are of the query's first version. Any page trusts an address while a newer version may follow on another page. The results that lack the key's columns are shown whole, as the manual says.

The cursor could carry that the key has fitted, but a planner of the last release would refuse such a cursor.

**Left.** A key that is no bare address is refused if it fits neither the first page nor the running version, though it may fit a version in between. The error names the result's time, and a later `--from` cures it. A mistyped key gives whole results in place of an error, if the first page is empty and the query was edited.

**Test.** `PastRoutesTest.AKeyOutlastsPagesOfOtherColumns`.
