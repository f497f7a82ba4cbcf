# Errors told a customer the store's addresses

**Found by.** The independent model tester `clients` (`errors_name_hosts`).

**How it showed.** With the store down, a limited token got `cannot reach HOST:PORT`.

**Cause.** Each route passed on the error of whatever it had called.

**Fix.** Every reply, and every stream's `failure`, goes through `ShownTo`, which gives a limited token a fixed sentence for any 5xx.

**Test.** `RightsTest.NoRouteShowsALimitedTokenTheStoresError`.
