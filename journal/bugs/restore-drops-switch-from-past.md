# After a restore, the past lacked a switch that had joined since the backup

**Found by** an independent model tester (upkeep).

**How it showed.** A question that had counted three switches was `exact` with two.

**Cause.** A window's members came from the latest plan, which had forgotten the term.

**Fix.** Every present switch is asked, and one that has a record outside its terms is named as missing. In the windows that the archive knows to be undone, a switch that joined later counts as a member, so its records are used and its gaps are named.

**Cost.** It is also named for the undone windows before it first joined. A switch that never returns after the restore is known to nobody.

**Test.** `FaultyPastTest`.
