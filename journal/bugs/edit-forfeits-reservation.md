# An edit gave a query's reservation away

**Who found it.** The independent model tester `stress`.

**How it showed.** In an untrained cluster, raising a threshold from 9 to 10 cut the reservation from 1,516 tuples to 32, and the query was throttled from then on.

**Cause.** A new version never got more than training's estimate, and was sized from training alone.

**Fix.** It inherits the whole reservation if training underrated its predecessor. Each tap that counts the same also inherits the measured load and the room that it kept.

**Test.** `ReservationsTest.EditsKeepTheReservationAndTheCellsThatWereLearned`.

## Left open

The script showed the bug again in one run on 57369e13, on a machine with seven times more work than cores: the reservation fell from 1,769 to 32. The next run, with more CPU, passed. The cause was not traced, and no test shows it.
