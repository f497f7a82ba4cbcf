# A write token with a label could ask about anybody's traffic

**Found by** the list of known bugs at the start of the round.

**How it showed.** With a token for `customer=acme`, `syn_flood(203.0.113.0/24)` was admitted under that label. The token could also inspect any address, and so fill the room for inspections.

**Cause.** A label says whose a query is, and nothing says whose an address is.

**Fix.** Such a token is made with `--net`, and its queries must filter their packets to those prefixes first (`control/token_nets.h`). Only `--net all` may inspect. Adding the filter to a query was rejected, as the query would then not mean its text.

**Cost.** Existing tokens of this kind can only remove queries until they are made again. The queries that they added keep running. There is still no share of the budget for each token.

**Tests.** `RightsTest.ALimitedWriterAsksOnlyAboutItsNets` and `ALimitedWriterHasNoTrafficByDefault`.
