# A name whose first address was silent was never reached

**Found by** the `t-clients` tester, an independent model (`webhook_dead_first_address`).

**It showed** as a webhook that got no event, though `curl` reached it. Commands and nodes dial in the same way.

**Cause.** All of a name's addresses shared one timeout, and every try began with the first.

**Fix.** Each address has the whole timeout.

**Test.** `Dial.TriesTheNextAddressIfOneIsSilent`.
