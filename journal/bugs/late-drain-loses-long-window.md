# A switch that hears late of its drain is missing from the long window (open)

**Found by** an independent model tester of the newest code.

**How it showed.** The drain policy took a switch out during a cut of 21 s. Every short result was exact, and the long one named the switch as missing, with none of its 72,330 packets.

**Cause.** A long table leaves out drained windows only if the switch knows of them in time. This one had added them to the same counters as the others, and they cannot be taken out again.

**Fix.** None yet. To accept the larger count as exact would bring back [the double count of a failover](failover-doubles-long-window.md). It could still give suspects, if the switch said which windows it has counted. That was not tried.

**Test.** `KnownBugASwitchThatWasCutOffWhileDrainedKeepsItsOtherWindows`.
