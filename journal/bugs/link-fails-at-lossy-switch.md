# A failed link ended an alert, if its switch was already losing packets

**Found by** reading, as a limit of the fix for pulled cables.

**How it showed.** In a unit test, the alert ended as `no_longer_seen`.

**Cause.** Alerts knew only whether a switch was whole, partial or silent. One that drops a few packets and then loses a link stays partial.

**Fix.** Counted drops leave upper bounds, and a dead link leaves none. That change now counts as a new outage.

**Test.** `AlertRulesTest.ALinkThatFailsAtASwitchThatWasDroppingPacketsEndsNoAlert`.

**Left open.** If the bounds were open already, as with another dead link, the results are the same as when the attack stops. Keeping every alert open while a link is down was rejected, as one unused cable would then let no alert in the network end. A fix needs switches to report each link's state, which was not tried. The test is `KnownBugASecondLinkThatFailsAtASwitchEndsNoAlert`.
