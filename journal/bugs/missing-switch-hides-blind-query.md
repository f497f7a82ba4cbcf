# A missing switch hid that a query could name nothing

**Found by** reading, as a limit of [the alert without a key](attack-beside-a-surge.md).

**How it showed.** With a switch down, a throttled query that had no row or suspect raised no alert.

**Cause.** The reason `switch_missing` replaces all others, so such a result looked like one that heard from no switch. Those must raise no alert, or every query would after an outage.

**Fix.** The result says `suspects_cut_short` if some switch was heard and left a lasting doubt.

**Tests.** `UnseenTest.NorDoesItIfTheQueryHasNoRowOrSuspect`, and `SurgeTest.AResultSaysWhetherTheSwitchesThatReportedLeftKeysInDoubt`.
