# A revoked token kept its connections

**Found by** an independent model tester.

**How it showed.** A client went on polling over 128 connections after its token was revoked. A new token of the same name got only 429.

**Cause.** A connection belonged to a token's name from its first good request until it closed.

**Fix.** Each request decides anew. A connection whose last request was refused, or needed no token, belongs to nobody and can be evicted. Clearing it only on 401 would have let a client keep its places by fetching the web page. Tokens are told apart by their hashes.

**Test.** `HttpSharesTest.AConnectionKeepsItsPlaceOnlyByShowingAValidToken` and `ATokenOwesNothingForAnEarlierOneOfItsName`. Both failed before the fix.
