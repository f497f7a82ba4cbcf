# `query_value` could leave out a `top`'s largest rows

**Found by** an independent model tester, by reading ([leads](../leads.md)).

**How it showed.** For `reduce n = count(), bytes = sum(ip.len) by ip.dst | top 20 by bytes`, the metric had the ten rows with the most packets, and lacked the host with the most bytes.

**Cause.** Rows were ranked by their first value. A threshold on a later one had the same fault.

**Fix.** Each column is ranked by itself. A result does not say which column matters, and a query may rename that one, or have several.

**Cost.** In a result of over ten rows, a key may have a series for one column and not for another. There are no more series than before.
Keeping the whole of each such row could have made 40,000 series of one query with 64 columns.

**Test.** `ServerTest.MetricsShowTheLargestOfEachValue`.
