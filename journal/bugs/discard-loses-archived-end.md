# A discard lost the end of an alert that had left the store

**Found by** the independent model tester `keeping` (`discard_loses_alert_end`).

**How it showed.** An alert ended while the clocks were ahead, and they stayed so past the retention. After `set-time --discard`, the history had its `start` and no `end`, and it was not open.

**Cause.** The repair opened alerts again only from the events in the store.

**Fix.** `set-time` first fetches the future's segments from the planners, and does the same with their events. If no planner gives one, it says so and goes on, as no result comes until the repair is done.
The first version passed the script, but in the unit test a running alerter overwrote the alert. The write now also touches the alerter's cursor.

**Cost.** A discard reads all the history that it discards.

**Tests.** `DiscardTest.AnAlertWhoseEndHasLeftTheStoreIsOpenedAgain`.
