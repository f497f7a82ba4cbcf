# A test for a text that no row of a table has got no warning

**It showed** with NetBox's export, which writes `Active`, and the filter `Status == "active"`. `query check` called the query valid, and a flood gave `exact` with no rows.

**Cause.** The check for a query that can never give a row knows only the least and greatest value of a looked-up column.

**Fix.** `==`, `in` and `contains` on such a column are compared with its texts, also after `map` and `lower`. A test that holds for no row gets a warning.
A list may well name a value that no row has today, and so may `!=`. Those get one only if a row has the value in another case.

To compare without case was rejected, as it would change the answers of stored queries.
