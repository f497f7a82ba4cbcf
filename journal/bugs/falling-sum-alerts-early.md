# A sum with negative terms raised an early suspicion

**Found by** an independent model tester (`ledger`).

**How it showed.** `sum(net.len - 100)` passed its threshold early in a window and ended at -40,000. Its key had a suspected alert.

**Cause.** The sum is split into two counters, so it looked like a difference of two counts, which may be suspected.

**Fix.** A sum with a negative factor raises no suspicion. The cost is that its true alerts wait for the close.

**Test.** `AlertsBeforeTheClose.AreNotSuspectedOfASumThatCanFall`.
