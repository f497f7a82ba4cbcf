# One lost segment made an output skip all the history before it

**Found by** an independent model tester of the clients (`output_skips_kept_history`).

**How it showed.** A webhook came back after one file of a lone planner's archive was damaged. It never got the intact events before that file.

**Cause.** A subscription could open only after the last lost window.

**Fix.** An output's subscription reads up to each gap, reports it, and goes on after it.

**Tests.** `ArchivesTest.AnOutputSkipsOnlyTheWindowsThatAreLost`.
