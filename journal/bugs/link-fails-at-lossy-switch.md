# A failed link ended an alert, if its switch was already losing packets

**Found by** reading, as a limit of the fix for pulled cables.

**How it showed.** In a unit test, the alert ended as `no_longer_seen`.

**Cause.** Alerts knew only whether a switch was whole, partial or silent. One that drops a few packets and then loses a link stays partial.

**Fix.** Counted drops leave upper bounds, and a dead link leaves none. That change now counts as a new outage.

**Test.** `AlertRulesTest.ALinkThatFailsAtASwitchThatWasDroppingPacketsEndsNoAlert`.

**A second case.** If the bounds were open already, as with another dead link, the results were the same as when the attack stops. Keeping every alert open while a link is down was rejected, as one unused cable would then let no alert in the network end.

From protocol level 2 on, a switch reports since when its latest failed link has been down, and results give that in `link_down_since`. An alert that began before that window stays open until the link is back or the switch is drained. The first rule stays, for losses that no link's state shows.

**Cost.** A switch that restarts takes a dead link for a new failure, so the alerts that are open then wait for it too.

`AlertRulesTest.ASecondLinkThatFailsAtASwitchEndsNoAlert` and `SwitchNodeTest.ReportsItsLatestLinkToFailFromLevel2On` test the two ends. We showed the whole on real processes, with three virtual links.
