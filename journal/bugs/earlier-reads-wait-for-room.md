# `earlier` kept fewer rows than the manual said, and could not read them in a surge

**Found by.** The independent model testers `record` (`earlier_keeps_fewer_rows`) and `deadlines` (`takeover_blinds_earlier`).

**How it showed.** With 2,765 rows a window, results were `overflow`. After a takeover in a surge, eleven empty windows were never read.

**Cause.** A read was booked at the most rows that a window could hold. So rows were capped at a sixteenth of the node's share, and reading needed a quarter of it free.

**Fix.** Records are fetched sixteen at a time, and their rows are paid for as they are taken in, in instalments if need be. Up to a quarter of the share goes to that before the node's other work. The cap is gone.

**Test.** `PastTest.ASuccessorReadsMoreRowsOfAWindowThanASmallPartOfItsShare`.
