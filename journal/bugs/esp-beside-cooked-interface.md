# ESP counted twice if only one interface had directions

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`esp_beside_cooked_interface`).

**It showed** as an `exact` 200 for 100.

**Cause.** An unknown direction was taken to differ from a known one.

**Fix.** It fits either.

**Test.** `CaptureIndexTest.AnUnreadableTunnelsInterfaceMayBeATapOrAloneHaveDirections`.
