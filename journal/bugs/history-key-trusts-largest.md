# `history --events --key` still hid a victim's grouped alert

**Found by** two independent model testers (tester30 and tester31), in [the first fix](history-key-misses-group-alert.md).

**How it showed.** An attack moved from one host to the next within a customer's alert, and the second host had no events. Nor had the victim of rows with a source and a destination that were grouped by source, or a port in rows that were grouped by customer.

**Cause.** The filter took the rows in `largest` for all that the group ever had, though rows change between events. And it compared a key with the group's column whenever that column's type could hold it.

**Fix.** `largest` now only shows which columns the rows have. The key is read against those, and an event is dropped only if the group's own key rules out every reading. If no event of the page shows the columns, the event is kept, unless the key names the group's column. So a page's end can add an event, but cannot lose one.

**Cost.** An address now finds the alerts of all customers, if they are grouped by customer. Only the results could tell those apart.

**Test.** `KeyFilterTest.AGroupsAlertIsFoundByRowsThatItHadBetweenItsEvents`, and the two tests after it. They replace two tests that demanded the wrong rule: that a group is left out for an address that its events do not list, and that a lone `end` is left out for an address that may be another column's.
