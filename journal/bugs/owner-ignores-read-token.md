# A local cluster's owner had every right with `read.token`

**Found by.** The independent model tester `clients` (`owner_ignores_read_token`).

**How it showed.** The owner removed a query with `read.token`, and saw every customer with a limited token that had lost a character.

**Cause.** From the owner, only a token in the shape of a named one was looked at.

**Fix.** The owner's own rights apply only to a request without an `Authorization` header.

**Test.** `RightsTest.EachRouteAdmitsExactlyItsKindsOfToken`, which also fails for a route that it does not know.
