# A total by customer never alerted before the close

**Found by** an independent model tester (`core`).

**How it showed.** A flood of 50 times the threshold had its alert after 3 s, and after 0.3 s if the query counted by prefix.

**Cause.** Switches tell of a counter that nears its threshold. A counter that the query adds to others has none, as many small ones could make a row.

**Fix.** Such a counter is watched at the count with which it makes a row alone. It raises no suspicion, as its row has other parts. At first the digests came and proved nothing, because the sum of the unknown keys seemed able to wrap around. The proof now limits that sum, as a run does.

**Still open.** If switches count by address and not by customer, as with a further key, a flood that no single address carries waits for the close. So does `filter n > 0`.

**Test.** `AlertsBeforeTheClose.StartForATotalByCustomer`.
