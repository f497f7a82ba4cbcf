# A stream was chunked for a client of HTTP/1.0

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** Such a client, as some proxies are, got the chunks' lengths among its events.

**Cause.** The reply did not look at the request's version.

**Fix.** It is chunked only from HTTP/1.1.

**Test.** `ServerTest.AStreamHasNoChunksForAClientOfHttp10`.
