# Under lowered limits, names decided which query failed

**Who found it.** An independent model tester.

**How it showed.** With room for one of two queries, the older failed if its name sorted last.

**Cause.** All queries were planned anew as one request, in the order of their texts. Within a request the cheapest wins, and then the first.

**Fix.** If not all fit, those that fail even alone are set aside. The oldest that all fit are then planned together, and the rest are admitted in their old order.
If over 32 requests remain, neighbours in age are admitted together, as each admission is a layout of all queries.

**Test.** `ReplanTriggerTest.UnderLoweredLimitsTheNewerOfTwoRivalsFails`.
