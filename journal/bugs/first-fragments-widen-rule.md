# A flood of fragments got a rule for all of the victim's UDP

**Found by** an independent model tester of the fixes.

**How it showed.** GoBGP had a rule with only the protocol.

**Cause.** Our own [fix](fragmented-reflection-unblocked.md) took first fragments for plain UDP, even with no port to name.

**Fix.** They stay fragments unless a port is named.

**Test.** `InspectionReportTest.FirstFragmentsWithNoCommonPortStayFragments`. It failed before the fix.
