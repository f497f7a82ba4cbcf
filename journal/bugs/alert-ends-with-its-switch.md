# An alert ended while its flood went on at a switch that had died

**Found by** an independent model tester (`outlets`).

**How it showed.** A flood raised an early alert, and its switch died in the same window. The alert ended as `no_longer_seen` two windows later.

**Cause.** Only an outage that began while the key was vanishing kept an alert open, and the early window counted as one that had the key. The same mistake ended an alert whose key stayed a row at other switches for one window after the main one had died.

**Fix.** [Only a switch that was missing before the attack began is excused](../outages-and-alerts.md), and the end hold starts again when the others are back.

**Cost.** Any switch that fails during an attack keeps that alert open until it is back or drained.

**Tests.** `NoticeTest.AnAlertOutlastsTheSwitchThatProvedItButNoOlderOutage`, `NoticeTest.AnAlertThatItsResultStartsOutlastsASwitchThatFailedInThatWindow` and `AlertRulesTest.AnAttackThatOutlastedASwitchEndsOnlyOnceThatIsBack`.
