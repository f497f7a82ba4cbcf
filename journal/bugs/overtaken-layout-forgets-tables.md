# A layout that was overtaken forgot the tables that a long `previous` reads

**Found by** reading, as a lead.

**How it showed.** Only in a unit test. A layout was worked out from one plan, and another plan then gave a long query new tables. When the layout was published at a later long window's start, its `former_tables` did not list the tables that had counted in between.

A stream node would then ask the switches for the wrong views. A switch that lacks a view says so, and by reading the result is degraded and names healthy switches. We did not try to time this race on real processes.

**Cause.** `Rebase` took `former_tables` from the layout, and not from the plan that it replaces.

**Fix.** It takes them from the latest plan, and adds that plan's tables if it changes them.

**Test.** `RevisionTest.AnOvertakenLayoutKeepsTheTablesThatALongPreviousReads` failed before the fix.
