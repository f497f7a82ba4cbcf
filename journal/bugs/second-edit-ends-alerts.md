# A second edit after a change of `every` ended alerts as `query_removed`

**Found by.** The independent model tester `record`'s recorder, in a run whose alerts were 45 s behind. Another tester found it with no fault (`second_edit_ends_alerts`).

**How it showed.** An alert ended in the first long window of a new version, though the query was never removed.

**Cause.** The alerter looked for that version in the latest catalog, which it had left by then.

**Fix.** The catalog also says which version followed the name's last removal. If the alerts are of that one or a later one, a window without a result is no removal. The catalog of the window itself would not do, as old plans are deleted without regard to the alerter.

**Not bugs.** The recorder also objected to some alerts' `last_window`, and to rows without an alert. All were of a query for silent switches. Its checker did not know that a missing switch's row of zeros is suspected, or that a drained switch's row raises no alert.

**Test.** `AlerterTest.AnAlertOutlastsALongVersionThatIsGoneWhenItsResultIsRead`. It failed when we undid the fix.
