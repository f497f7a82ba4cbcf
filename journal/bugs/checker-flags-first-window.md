# The checker of alerts could fail a right run

**Found by** an independent model tester (`pager`), who fed random stories to the alert rules and to `tests/faults/alerts.py`, and then repeated the simplest on real processes.

**How it showed.** A switch proved a new query's row in its first window, and died before the close. The alert rightly stayed open, and the checker said that it lacked its end.

**Cause.** The checker took an outage for an old one if it was in a query's first result, or in the results before a change of leader or version. A leader [cannot date such an outage](../outages-and-alerts.md), and takes it for new if the result lacks a proved key, or if the alert's first result names no switch.
Two results that named no switch after an early suspicion also crashed the checker.

**Fix.** In just those cases the checker asks for no end while that outage lasts. It forbids every end that it forbade before. With that, 60,000 random stories had no disagreement.

**Cost.** It does not know when the leader changed, so it also accepts this of a leader that could have dated the outage. `NoticeTest.AnAlertOutlastsTheSwitchThatProvedItButNoOlderOutage` covers that leader.

**Test.** `AlertsTest.test_an_outage_that_may_be_undated_needs_no_end_while_it_lasts`, and the one after it.
