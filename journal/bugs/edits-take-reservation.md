# Edits of older queries took a later one's reservation

**Who found it.** An independent model tester, who reviewed [an earlier fix](outage-forfeits-reservation.md).

**How it showed.** Without training, eight cheap queries were edited into costly ones, the newest first. A query that came after them went from 394 reserved tuples to none.

**Cause.** Each reservation grew to 30% of the budget as if no later query had come. Together they passed what the nodes can serve, and the excess was withheld from the newest.

**Fix.** No reservation grows past what the nodes can serve beside all the others, less the margin. That also covers attacks that come one after another.
We did not put edits on trial, as an edit during an attack would then cost a query its guarantee.

**Test.** `ReservationsTest.EditsOfOlderQueriesLeaveALaterOneItsReservation`.
