# With any one switch down, joins raised no alert

**Found by.** Two independent testers (`dead_switch_mutes_alerts`, `missing_switch_silences_alert`).

**How it showed.** One of eight switches was killed. Three attacks at 8 to 20 times their thresholds caused no event, and the page said
"No alert is firing". The victims were in `suspects` throughout.

**Cause.** A missing switch leaves no upper bounds, so no row of a ratio, a difference or an anti join is certain. Alerts read only `rows`.

**Fix.** [Suspected alerts](../suspected-alerts.md).

**Test.** `SuspectedAlerts.AttacksRaiseThemAcrossFailoverAndSilenceDoesNot`, `Results.SuspectTheRowsOfTheSwitchesThatReported`, and the fault test's alert rules.
