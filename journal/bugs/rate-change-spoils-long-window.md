# A change of rate hid a flood from a long window

**Found by** an independent model tester (samples).

**It showed** so: No row for 42 million packets against a threshold of 9 million.

**Cause.** A long table adds up samples, and the unit changed under it.

**Fix.** The unit is held while a long table is open, and copies make up for the new rate. See [the design](../sflow-accounting.md).

**Cost.** A denser rate takes effect only then. A rate over 128 times sparser still names the router for that window.

**Test.** `AccountingTest.AHeldUnitOutlastsAChangeOfRate`.
