# A link that came back into its bundle was left out

**Found by** an independent model tester (routers).

**It showed** so: With counters every 20 s, five results ruled out a flood of 600,000 packets and named no switch, and the alert started 18 s late. Release 0.8.0 had counted it.

**Cause.** The link's last counters had come while it was down, and named no bundle. So a sample whose input was the bundle passed for a second sample, from egress, and was dropped.

**Fix.** Such a sample puts a port back into its former bundle, unless the router has shown signs of egress. At any other port it raises upper bounds until the port's next counters tell.

**Cost.** A link that is new to its bundle adds nothing to lower bounds until then, so an alert can start one period late. A router that does sample at egress can have wider upper bounds for that period.

**Test.** `AccountingTest.ALinkThatJoinsABundleCountsBeforeItsCountersSaySo`.
