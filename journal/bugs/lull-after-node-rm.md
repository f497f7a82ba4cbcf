# After stream nodes were removed, a lull cost the oldest query its reservation

**Who found it.** An independent model tester, who reviewed [an earlier fix](edits-take-reservation.md).

**How it showed.** Seven of eight stream nodes were removed. The oldest query's traffic paused and came back, but its reservation stayed at 32 of its 572 tuples. Newer queries held the rest.

**Cause.** That fix let no reservation grow past what the nodes can serve beside all the others. It counted withheld ones too, so none could grow while any was withheld.

**Fix.** When a reservation shrinks, the plan records the most that it was, and that limit applies only beyond it. Edits keep the record.
The last release cannot read it, so until a cluster is upgraded the limit does not apply.
The tuples come back in steps, as each revision gives a query only an equal share of what is free. In the tester's case, 457 were back after 46 windows, and still rising.

**Test.** `ReservationsTest.TheOldestRegainsItsReservationWhileNewerOnesAreWithheld`.
