# Samples from egress counted again

**Found by** an independent model tester (outside).

**It showed** so: Lower bounds of 257,000 and 264,000 against 150,000, for a subinterface as the output and for a hairpin.

**Cause.** Only a sample whose source was its output was taken for egress, and counters were tested on one side.

**Fix.** A sample of unclear direction is left out if its input is sampled, and otherwise counts half until counters show a router that samples only ingress. A port with too many samples counts in part. See [the design](../sflow-accounting.md).

**Cost.** Such routers have wider bounds. Our first two rules failed the property test.

**Test.** `AccountingTest.AnEgressSampleThatNamesASubinterfaceIsLeftOut`, `AHairpinCountsOnceWhicheverWayItIsSampled` and `SflowDatagram.TellsADirectionOnlyWhereItsPortsDo`.
