# Mending two webhooks at once lost refused events

**Found by** an independent model tester (`two_mended_webhooks_lose_events`).

**How it showed.** Two failing URLs at one host were changed in one edit, and five refused events were never posted.

**Cause.** Both new outputs went on from the old one that was furthest behind. The first could also delete its records before the second had read them.

**Fix.** A new output takes the refused events of all that it may replace, read in one transaction. A predecessor is used up only if it is the only one, and no other output has yet to start. Events can so come twice.

**Test.** `OutputCursorTest.TwoThatAreMendedAtOnceLoseNoRefusedEvent` and `TheFirstOfTwoNewOnesLeavesThePredecessorToTheSecond`.
