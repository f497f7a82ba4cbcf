# A switch with a new name and address forgot its core ports

**Found by** an independent model tester of the fixes.

**How it showed.** 100 packets were an `exact` 200.

**Cause.** The check for settings under a former name accepted any name that the plans knew at another address, as a host's file may leave out other switches' entries.

**Fix.** A new switch and a renamed one look alike, so on its first start a switch refuses settings under the name of any older switch that its file does not list. A file in its folder records that it has served. Without that, a host whose file was trimmed later could not restart. Two narrower rules were dropped: to check only switches that the plans lack misses one that was added before it ran, and to refuse only removed names lets a removal stop some other switch's next restart.

**Test.** `Seat.ASwitchWithANewNameAndAddressRefusesItsOldNamesSettings`, whose first assertion was expected to fail before.
