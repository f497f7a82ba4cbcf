# One customer's reads held up changes and alerts

**Found by.** The independent model tester `limits` (`why_shuts_out_operators`).

**How it showed.** A hundred `why` requests about a result of 7.5 MB made `query add` fail, and delayed a webhook by up to 30 s.

**Cause.** Each request fetched and parsed the result at once, in the queues that the planner's own work uses.

**Fix.** Costly reads go through `ReadQueue`. Two of a token's run at once, tokens take turns, those without a label have room of their own, and a read whose client has left is dropped.

**Test.** `PastRoutesTest.OneTokensReadsWaitForEachOtherAndEndWithTheirClient`.
