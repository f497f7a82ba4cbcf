# After `set-time --discard`, an alert ended as `cleared` in mid-attack

**Found by** an independent model tester (tester31).

**How it showed.** An alert ended as `query_changed` under a wrong clock. The discard opened it again, and it then ended as `cleared`, though the attack went on.

**Cause.** `ReopenAlert` makes the alert from its `end`, which has the query's new version. It forgot that this version had never had the key, and likewise that a switch had been drained.

**Fix.** It takes both from the `end`'s reason. An alert is also of an earlier version if the query's other open alerts have a later one than its `end`.

**Tests.** `AlertRulesTest.AnAlertThatIsOpenedAgainIsNotClearedIfItWasNotBefore`, and the next.
