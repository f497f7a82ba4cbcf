# A reflection of large DNS answers was never blocked

**Found by** the independent model tester `services`.

**How it showed.** `inspect` named only `UDP fragments`, so the label `UDP from port 53` matched nothing.

**Cause.** The ports of first fragments were ignored.

**Fix.** A first fragment goes by its ports. The label may list several kinds, so that the later fragments can be dropped too.

**Test.** `InspectionReportTest.EachVectorGetsARuleOfItsOwn` had asked for the old behaviour. It now has both first and later fragments, and failed before the fix.
