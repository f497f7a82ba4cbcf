# The blocker died of a text column named `net`

**Found by** an independent model tester of the fixes.

**How it showed.** It raised `ValueError`.

**Cause.** Our own [fix](pulse-blocks-good-port.md) read every such column as an address.

**Fix.** One function finds the victim, in the first such column, and takes text for none.

**Test.** The blocker's test has that column in its alerts.
