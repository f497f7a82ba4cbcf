# A token held only about 400 nets

**Found by** an independent model tester (tester25).

**How it showed.** `token add` with 500 nets failed with "the body is too long".

**Cause.** The request had a limit of 8 KiB, which the manual lacked.

**Fix.** A token has up to 4,096 nets, as a query's set does, and all tokens together have up to a million, as they are read at once. The nets are parsed once for a request and searched by halves, and a refusal lists only ten.

Raising the limit alone was too costly. Each request read its token from the store, which took 5.0 ms of a planner's CPU with 4,096 IPv6 nets. Now the store sends the token only if it differs from the planner's copy.

**Cost.** A request with that token takes 1.2 ms, against 0.4 ms with two nets, in one run of 400 requests each.

**Test.** `TokenRequestTest.ATokenHasAsManyNetsAsASet` and `ChangeLogTest.AllTokensNetsTogetherAreBounded`, which failed before. `ChangeLogTest.ATokenIsNotConfirmedByACopyThatDiffersFromTheStore` guards the cheaper reading.
