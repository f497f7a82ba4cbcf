# After a switch moved, Prometheus showed its dropped frames as 0

**Found by** an independent model tester (connectors), with `moved_switch_hides_its_drops`.

**How it showed.** After a change of site, `/metrics` had the switch's series of drops twice, and Prometheus kept the stale one.

**Cause.** Such a switch gets a new id. The counts are kept by id, and were all listed under their names.

**Fix.** Only present members are listed, as for the other metrics of switches. So the series of a removed switch now ends.

**Test.** `OddSwitchTest.OneThatHasMovedHasOneSeriesOfDrops`.
