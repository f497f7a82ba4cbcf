# Two limits on sFlow were passed in silence

**Found by** an independent model tester (guards).

**It showed** so: Every result named the switch, and nothing said why.

**Cause.** The limits on sub-agents and sources made no report, and that on ports held for each agent.

**Fix.** Each limit is reported, and all agents share 131,072 ports. See [the design](../sflow-accounting.md).

**Cost.** None.

**Test.** `AccountingTest.EachLimitIsReported`.
