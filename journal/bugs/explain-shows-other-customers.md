# A plan showed a customer the rows of a shared table

**Found by.** The independent model tester `clients` (`explain_shows_other_customers`).

**How it showed.** `query explain`, with a customer's read token, listed the other customers' prefixes and their lowest limit.

**Cause.** A plan prints the scopes, matches and thresholds that were derived from a table, and every caller got it.

**Fix.** A limited token that only reads gets a sentence in place of the plan, if the query reads a table. My first version withheld every plan, and `tokens_test.py` rightly failed. Leaving out single lines was rejected, as a table's values can reach nearly any of them.

**Test.** `RightsTest.APlanShowsACustomerNoRowOfATable`.
