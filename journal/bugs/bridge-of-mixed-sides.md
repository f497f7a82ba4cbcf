# Frames that came now twice, now three times all counted

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`bridge_of_mixed_sides`).

**It showed** as an `exact` 250 for 100.

**Cause.** Most frames had to come equally often.

**Fix.** Frames that repeat within 1 ms agree, whether two, three or four times.

**Test.** `CaptureIndexTest.ABridgesFramesMayPassDifferentNumbersOfSides`.
