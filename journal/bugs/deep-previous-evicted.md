# One query's large payloads took the windows that another's `previous` needed

**Found by** an independent model tester of the core (`deep_previous_evicted`).

**How it showed.** Beside a mirror of 18 MB a second, a count five windows back had no rows, and named the healthy switch.

**Cause.** The agent has memory for four full snapshots, and `previous` reaches eight windows back. It dropped the oldest whole.

**Fix.** Among the newest twelve it drops only the largest tables of the older eight. Giving each snapshot a twelfth of the memory would have cost every query two thirds of its room for payloads. A deep `previous` of the very table that fills the memory is still lost, and marked.

**Test.** `SwitchNodeTest.ALargeTableDoesNotTakeASmallOnesPastWithIt`.

**The first fix caused a bug,** which its reviewer found (`needed_table_dropped`). It took the table from the largest snapshot, which in rising traffic is the newest. It now takes the oldest of those within a factor of four, and the test's traffic rises.
