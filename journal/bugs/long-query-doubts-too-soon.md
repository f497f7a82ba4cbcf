# A query with `every` raised the alert without a key after one result

**Found by** a review, and shown by an independent model tester (`ledger`).

**Cause.** That alert was held for two of the cluster's windows, which one long window spans.

**Fix.** It is held for two of the query's own.

**Test.** `UnseenTest.ALongQueryNeedsTwoOfItsOwnWindows`.
