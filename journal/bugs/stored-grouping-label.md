# A stored query failed if it had a label `group_alerts_by` (fixed)

**Found by** a review of [grouped alerts](../one-alert-for-one-attack.md). In 0.6.0 that label was free text. The new check ran on stored texts too, so `[group_alerts_by = "team"]` would have stopped its query at the upgrade.

**Fix.** Only a text that is typed now is checked, as for numbers. That alone was not enough: the alerter then made one alert with the key `{"team": null}`. It now groups only by a result's key columns.
A stored label that does name key columns groups the alerts, as it says.

**Test.** `GroupsTest.AStoredLabelThatCannotWorkOnlyDescribesItsQuery`.
