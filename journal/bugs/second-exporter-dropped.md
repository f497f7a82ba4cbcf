# A second exporter of one name was dropped in silence

**Found by** an independent model tester (outside).

**It showed** so: At most 10,300 against 150,000 packets.

**Cause.** Any datagram out of turn passed for a repeat while others came in turn.

**Fix.** A repeat must fit the numbers and uptimes of the last 10 s. Others count as lost, name the router and are reported. See [the design](../sflow-accounting.md).

**Cost.** The second exporter's samples give no lower bound. We did not follow it as a series of its own, as a restart with a new uptime looks the same and would leave a silent twin for ever.

**Test.** `AccountingTest.ASecondExporterOfTheSameNameNamesTheRouter`.
