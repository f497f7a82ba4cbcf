# With `pkts > A or total > B`, a switch's drops gave a false upper bound

**Found by** an independent model tester of the core.

**How it showed.** The bounds were 44,015 to 53,092 for 1,824,000 packets.

**Cause.** Such a query gets a sum in which each packet counts for at least a floor. A dropped packet was taken to add at most the field's largest value, which can be under that floor.

**Fix.** It adds at most the larger of the two.

**Test.** `Tally.ADroppedPacketMayHaveAddedItsSumsFloor`. It failed before the fix.
