# An outage gave a query's reservation to later ones

**Who found it.** The independent model tester `stress`.

**How it showed.** After the switches were away for 15 windows, or after `down` and `up`, the oldest query's reservation fell from 2,588 tuples to 32. Late queries became whole in its place, and it was throttled for good.

**Cause.** Windows without switches counted as cheap ones. A throttled run was priced at twice what it got, which was nothing. And a reservation could grow only into what later queries had left.

**Fix.** Usage now says whether a switch was missing, and such a window lowers neither a price nor a load. A throttled run is priced at no less than twice its reservation. A reservation grows as if no later query had come, which also covers a drain or a quiet night. To ignore all windows that lack a switch was rejected, as one dead switch would then stop all replanning.

**Test.** `ReservationsTest.WindowsThatLackASwitchLowerNeitherTuplesNorCells`, `ThrottledWindowsLowerNoReservation` and `AQueryRegainsWhatLaterOnesTookInALull`.
