# An empty cell replaced a label at Alertmanager

**Found by.** The independent model tester `reports` (`empty_cell_is_null_label`).

**How it showed.** An alert had `severity="null"`, and missed the route to the pager.

**Cause.** An absent value was written as JSON, over the query's label of that name.

**Fix.** Absent values are left out.

**Test.** `ServerTest.AnEmptyCellIsNoLabelAtAlertmanager`.
